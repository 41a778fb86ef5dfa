"""Command-line options and the process pool that the suite and the tuning command share."""

import argparse
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import torch

from benchmarks.quality_suite.catalog import SPLITS, match_name


def build_parser(module: str, description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(f"python -m {module}", description=description)
    parser.add_argument("--split", choices=SPLITS, default="tuning")
    parser.add_argument(
        "--workloads", nargs="+", default=["*"], metavar="PATTERN", help="such as 'mlp:*'"
    )
    parser.add_argument("--core-count", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--cache-directory", type=Path, default=Path("runs/quality-references"))
    return parser


def select_workloads(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> list[str]:
    names = SPLITS[arguments.split]
    for pattern in arguments.workloads:
        if not any(match_name(name, [pattern]) for name in names):
            parser.error(
                f"--workloads {pattern!r} matches nothing in --split {arguments.split}: "
                + ", ".join(names)
            )
    return [name for name in names if match_name(name, arguments.workloads)]


def create_process_pool(process_count: int) -> ProcessPoolExecutor:
    context = multiprocessing.get_context("spawn")
    return ProcessPoolExecutor(max(1, process_count), context, torch.set_num_threads, (1,))
