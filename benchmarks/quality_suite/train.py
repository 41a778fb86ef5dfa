"""The training script of the suite's ltps jobs. Arguments: WORKLOAD."""

import dataclasses
import functools
import sys
from pathlib import Path

import ltps

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.quality_suite.catalog import WORKLOADS
from benchmarks.quality_suite.task import SITES
from benchmarks.quality_suite.workload import get_site_index


def main() -> None:
    job = ltps.torch.get_job_config().job
    workload = dataclasses.replace(WORKLOADS[sys.argv[1]], step_count=job.step_count)
    model = workload.build_model(job.seed)
    get_ids = workload.get_ids if workload.task.table_names else None
    with ltps.torch.Trainer(model, *workload.build_optimizers(model), get_ids=get_ids) as trainer:
        expected_site = SITES[get_site_index(trainer.worker_index, trainer.worker_count)]
        if trainer.site != expected_site:
            raise RuntimeError(f"a worker in site {trainer.site} has the data of {expected_site}")
        load_batch = functools.partial(workload.load_batch, job.seed, trainer.worker_count)
        for batch in trainer.iterate_batches(load_batch):
            loss = workload.task.compute_losses(model, batch).mean()
            loss.backward()
            trainer.step(loss)


if __name__ == "__main__":
    main()
