"""The training script of the suite's ltps jobs. Arguments: WORKLOAD CONDITION PROGRESS_FILE."""

import functools
import sys
from pathlib import Path

import ltps

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.quality_suite.catalog import CONDITIONS, build_workload
from benchmarks.quality_suite.lateness import LatenessInjector
from benchmarks.quality_suite.task import SITES
from benchmarks.quality_suite.workload import get_site_index


def main() -> None:
    job = ltps.torch.get_job_config().job
    workload_name, condition_name, progress_file = sys.argv[1:]
    workload = build_workload(workload_name, condition_name, job.step_count)
    injector = None
    if late_workers := CONDITIONS[condition_name].late_workers:
        injector = LatenessInjector(
            Path(progress_file),
            late_workers,
            job.seed,
            job.step_count,
            workload.needs_complete_steps,
        )
    model = workload.build_model(job.seed)
    get_ids = workload.get_ids if workload.task.table_names else None
    with ltps.torch.Trainer(model, *workload.build_optimizers(model), get_ids=get_ids) as trainer:
        expected_site = SITES[get_site_index(trainer.worker_index, trainer.worker_count)]
        if trainer.site != expected_site:
            raise RuntimeError(f"a worker in site {trainer.site} has the data of {expected_site}")
        load_batch = functools.partial(workload.load_batch, job.seed, trainer.worker_count)
        for batch in trainer.iterate_batches(load_batch):
            if injector:
                injector.delay_step(trainer.worker_index, trainer.step_index)
            loss = workload.task.compute_losses(model, batch).mean()
            loss.backward()
            if max_norm := workload.task.max_gradient_norm:
                trainer.clip_gradient_norm(max_norm)
            trainer.step(loss)


if __name__ == "__main__":
    main()
