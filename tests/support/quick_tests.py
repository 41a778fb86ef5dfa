"""A pytest plugin for `--quick`: the tests that need no root, no system package and little time."""

from fnmatch import fnmatch
from pathlib import Path

import pytest

TESTS_DIRECTORY = Path(__file__).parents[1]
WHOLE_FILES = {
    "analysis": "absent_server_logs bias commands ended_partitions false_warnings final_absence "
    "late_logs missing_logs pauses placement_changes same_data verification",
    "exchange": "plan_rows clipping encoding error_feedback first_step loss_limit "
    "malformed_payloads row_precision step_description",
    "faults": "fault_injector",
    "homes": "use_counts",
    "launcher": "config event_log imports log_sync releases supervisor",
    "link": "endpoint host_network parsers",
    "recovery": "connectivity drain_requests lost_relays membership rebalancing replica_sites",
    "simulation": "lost_readers reader_tracker",
    "storage": "dynamic_table export fuzz initializers model optimizers parts slots store "
    "store_service warm_start",
    "tables": "dynamic_embedding id_prediction load_hooks serving",
    "training": "divergence gradient_edits gradient_norm nested_ids pooled_metrics refusals "
    "rotation schedule serialization",
    "workloads": "padding route_ranker",
}
"""By directory, the NAME of each test_NAME.py. Tests that use the `jobs` fixture are omitted."""
SAMPLED_FILES = {
    "exchange": "bucket_seeds late_workers private_stage",
    "link": "delivery rates udp_endpoint",
    "recovery": "run_tracker simulated_handovers",
    "simulation": "average_metrics relays seeds sequential_steps",
    "training": "loader_positions loop_counters remote_table script_variables",
}
"""Likewise, but only the first case of each parametrized test."""
JOB_TESTS = {
    "training/test_equivalence.py::*",
    "training/test_examples.py::test_port_learns_through_packet_loss",
    "training/test_pooled_metrics.py::test_worker_that_alone_repeats_*wait_for_fault*",
}
"""Real jobs: equality with PyTorch, packet loss, and a killed server."""


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--quick", action="store_true", help="run only the tests of `make test-quick`")


def is_listed(path: Path, names_by_directory: dict[str, str]) -> bool:
    names = names_by_directory.get(path.parent.name, "").split()
    return path.stem.removeprefix("test_") in names


def list_job_patterns(path: Path) -> list[str]:
    pairs = (pattern.split("::") for pattern in JOB_TESTS)
    return [pattern for name, pattern in pairs if path == TESTS_DIRECTORY / name]


def pytest_ignore_collect(collection_path: Path, config: pytest.Config) -> bool | None:
    path = collection_path
    if not (config.option.quick and path.match("test_*.py")):
        return None
    return not (
        is_listed(path, WHOLE_FILES) or is_listed(path, SAMPLED_FILES) or list_job_patterns(path)
    )


@pytest.hookimpl(wrapper=True)  # Before the tests are reordered.
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]):
    if config.option.quick:
        first_cases = {(item.path, item.originalname): item for item in reversed(items)}

        def is_quick(item: pytest.Function) -> bool:
            if "jobs" in item.fixturenames:
                return any(fnmatch(item.name, pattern) for pattern in list_job_patterns(item.path))
            is_first = first_cases[item.path, item.originalname] is item
            return is_listed(item.path, WHOLE_FILES) or (
                is_first and is_listed(item.path, SAMPLED_FILES)
            )

        items[:] = filter(is_quick, items)
    return (yield)
