"""Times a resume early and late in an epoch, for each kind of source that needs no replay.

python -m benchmarks.restore_time OUTPUT_DIRECTORY

It first trains a job up to each of the steps, which an existing OUTPUT_DIRECTORY spares.
"""

import os
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import typer

from ltps.analysis.status import read_status
from ltps.logs.event_log import read_events

SOURCES = "function", "map_style", "map_style_processes", "stateful"
SCRIPT = """
import os, sys, time
import torch, ltps
from torch.utils import data
from torchdata.stateful_dataloader import StatefulDataLoader

BATCH_SIZE, BATCH_COUNT = 64, 100_000

def load_batch(ids):
    time.sleep(float(os.environ["LOAD_MS"]) / 1000)
    return torch.as_tensor(ids)[:, None] % 97 / 97

class Samples(data.Dataset):
    def __len__(self):
        return BATCH_SIZE * BATCH_COUNT

    def __getitems__(self, ids):
        return load_batch(ids) + torch.rand(())

class Stream(data.IterableDataset):
    index = 0

    def __iter__(self):
        while True:
            self.index += BATCH_SIZE
            yield load_batch(range(self.index - BATCH_SIZE, self.index)) + torch.rand(())

    def state_dict(self):
        return {"index": self.index}

    def load_state_dict(self, state):
        self.index = state["index"]

torch.manual_seed(0)
options = {"batch_size": BATCH_SIZE, "shuffle": True, "collate_fn": lambda batch: batch}
source = {
    "function": lambda _, step: load_batch(range(BATCH_SIZE * step, BATCH_SIZE * (step + 1))),
    "map_style": data.DataLoader(Samples(), **options),
    "map_style_processes": data.DataLoader(Samples(), num_workers=2, **options),
    "stateful": StatefulDataLoader(Stream(), None, num_workers=1),
}[sys.argv[1]]
model = torch.nn.Linear(1, 1)
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3)) as trainer:
    for batch in trainer.iterate_batches(source):
        trainer.minimize_loss((model(batch) - 1).square().mean())
"""
JOB = '[job]\nscript = "train.py"\n[cluster]\nworker_count = 1\nshard_count = 1\n'


def run_job(directory: Path, source: str, name: str, step_count: int, load_ms: float) -> None:
    command = [sys.executable, "-m", "ltps", "run", "job.toml", f"--output-directory={name}"]
    command += [f"--set=job.step_count={step_count}", f'--set=job.arguments=["{source}"]']
    environment = os.environ | {"LOAD_MS": str(load_ms)}
    subprocess.run(command, cwd=directory, env=environment, capture_output=True, check=True)


def measure_resume(directory: Path, source: str, name: str, load_ms: float) -> tuple[float, ...]:
    """Return the seconds until the first step, those for the position, and its loaded batches."""
    step_count, start_time = read_status(directory / name).step + 1, time.time()
    run_job(directory, source, name, step_count, load_ms)
    events = [event for event in read_events(directory / name) if event["time"] > start_time]
    step_time = min(event["time"] for event in events if event["event"] == "worker_step")
    restores = [event for event in events if event["event"] == "position_restored"]
    return (
        step_time - start_time,
        sum(event["duration_ms"] for event in restores) / 1000,
        sum(event["loaded_batch_count"] for event in restores),
    )


def main(
    output_directory: Path,
    early_step: int = 100,
    late_step: int = 70_000,
    load_ms: float = 150,
    repetition_count: int = 3,
) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / "train.py").write_text(SCRIPT)
    (output_directory / "job.toml").write_text(JOB)
    with ThreadPoolExecutor(len(SOURCES)) as pool:
        futures = [
            pool.submit(run_job, output_directory, source, f"{source}-{step}", step, 0)
            for step in (early_step, late_step)
            for source in SOURCES
            if not (output_directory / f"{source}-{step}").exists()
        ]
    for future in futures:
        future.result()
    for source in SOURCES:
        durations_s: dict[int, list[float]] = {early_step: [], late_step: []}
        for step in (early_step, late_step) * repetition_count:
            total_s, position_s, batch_count = measure_resume(
                output_directory, source, f"{source}-{step}", load_ms
            )
            durations_s[step].append(total_s)
            print(f"{source} {step}: {total_s:.2f} s, {position_s:.2f} s for {batch_count} batches")
        early_s, late_s = map(statistics.median, durations_s.values())
        print(f"{source}: the ratio of the medians is {late_s / early_s:.2f}", flush=True)


if __name__ == "__main__":
    typer.run(main)
