"""The workloads and conditions of the suite. `tune` selects every learning rate in this file."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass, replace
from fnmatch import fnmatchcase

from benchmarks.quality_suite import dense_tasks as dense
from benchmarks.quality_suite import held_out_recipes as recipes
from benchmarks.quality_suite import held_out_tasks as held_out
from benchmarks.quality_suite import partitioned_tasks as partitioned
from benchmarks.quality_suite import probe_tasks as probe
from benchmarks.quality_suite import regression_tasks as regression
from benchmarks.quality_suite import sensor_tasks as sensor
from benchmarks.quality_suite import table_tasks as table
from benchmarks.quality_suite.lateness import LateWorkers
from benchmarks.quality_suite.workload import Workload

SEEDS = (0, 1, 2)
DEFAULT_WORKER_COUNT = 6

_build_sorted = functools.partial(Workload, has_sorted_sites=True)
_PRECISE_MLP = Workload(dense.PreciseMlp, 3000, ("adam", 0.064))
_ETA = Workload(table.Eta, 800, tables=("adagrad", 0.4))
_RANKER = Workload(table.Ranker, 600, ("adam", 0.004), ("rowwise_adagrad", 0.2))
TUNING_WORKLOADS = {
    "mlp:sgd": Workload(dense.Mlp, 400, ("sgd", 0.8)),
    "mlp:momentum": Workload(dense.Mlp, 400, ("momentum", 0.8)),
    "mlp:rmsprop": Workload(dense.Mlp, 400, ("rmsprop", 0.008)),
    "mlp:adagrad": Workload(dense.Mlp, 400, ("adagrad", 0.1)),
    "mlp:adafactor": Workload(dense.Mlp, 400, ("adafactor", 0.256)),
    "precise_mlp:adam": _PRECISE_MLP,
    "warm_precise_mlp:adam": Workload(
        dense.PreciseMlp, 400, ("adam", 0.0016), pretraining=_PRECISE_MLP
    ),
    "unscaled_mlp:adam": Workload(dense.UnscaledMlp, 800, ("adam", 0.064)),
    "unscaled_linear:adam": Workload(dense.UnscaledLinear, 500, ("adam", 0.016)),
    "mixed_units:adam": Workload(dense.MixedUnits, 600, ("adam", 3.2)),
    "extreme_units:adam": Workload(dense.ExtremeUnits, 600, ("adam", 20.0)),
    "mixed_units_mlp:rmsprop": Workload(dense.MixedUnitsMlp, 600, ("rmsprop", 0.04)),
    "mixed_units_mlp:adagrad": Workload(dense.MixedUnitsMlp, 600, ("adagrad", 0.4)),
    "outlier_linear:sgd": Workload(dense.OutlierLinear, 100, ("sgd", 0.05)),
    "transformer:adamw": Workload(dense.Transformer, 300, ("adamw", 0.032)),
    "clicks:sgd": Workload(table.Clicks, 400, ("adam", 0.004), ("sgd", 256.0)),
    "short_clicks:sgd": Workload(table.Clicks, 100, ("adam", 0.008), ("sgd", 256.0)),
    "clicks:momentum": Workload(table.Clicks, 400, ("momentum", 0.2), ("momentum", 32.0)),
    "long_tail_clicks:adagrad": Workload(
        table.LongTailClicks, 400, ("adam", 0.004), ("adagrad", 0.8)
    ),
    "large_clicks:sgd": Workload(table.LargeClicks, 250, ("adam", 0.008), ("sgd", 4096.0)),
    "factorization:adagrad": Workload(table.Factorization, 600, tables=("adagrad", 0.2)),
    "warm_factorization:adagrad": Workload(table.WarmFactorization, 300, tables=("adagrad", 4e-4)),
    "eta:adagrad": _ETA,
    "warm_eta:adagrad": Workload(table.Eta, 400, tables=("adagrad", 0.005), pretraining=_ETA),
    "skewed_eta:adagrad": Workload(table.SkewedEta, 800, tables=("adagrad", 0.8)),
    "skewed_eta:sparse_adam": Workload(table.SkewedEta, 800, tables=("sparse_adam", 0.04)),
    "large_eta:adagrad": Workload(table.LargeEta, 800, tables=("adagrad", 0.8)),
    "routes:rowwise_adagrad": Workload(table.Routes, 300, tables=("rowwise_adagrad", 0.8)),
    "mixed_units_eta:sparse_adam": Workload(table.MixedUnitsEta, 400, tables=("sparse_adam", 1.28)),
    "news:sgd": Workload(table.News, 300, tables=("sgd", 128.0)),
    "news:sparse_adam": Workload(table.News, 300, tables=("sparse_adam", 0.04)),
    "short_news:sparse_adam": Workload(table.LargeNews, 100, tables=("sparse_adam", 0.08)),
    "rare_eta:sgd": Workload(table.RareEta, 600, tables=("sgd", 16.0)),
    "ranker:rowwise_adagrad": _RANKER,
    "nadam_ranker:adagrad": Workload(table.Ranker, 300, ("nadam", 0.016), ("adagrad", 0.2)),
    "warm_ranker:adagrad": Workload(
        table.Ranker, 400, ("adam", 0.0001), ("adagrad", 0.08), _RANKER
    ),
    "stores:sgd": _build_sorted(partitioned.Stores, 200, tables=("sgd", 16.0)),
    "stores:momentum": _build_sorted(partitioned.Stores, 200, tables=("momentum", 8.0)),
    "stores:sparse_adam": _build_sorted(partitioned.Stores, 200, tables=("sparse_adam", 0.32)),
    "tenants:momentum": _build_sorted(partitioned.Tenants, 200, ("momentum", 1.6)),
    "temperatures:adam": Workload(sensor.Temperatures, 400, ("adam", 0.512)),
    "temperatures:momentum": Workload(sensor.Temperatures, 400, ("momentum", 0.064)),
    "wide_temperatures:momentum": Workload(sensor.WideTemperatures, 400, ("momentum", 0.8)),
    "kilns:momentum": Workload(sensor.Kilns, 400, tables=("momentum", 0.04)),
    "kilns:sparse_adam": Workload(sensor.Kilns, 400, tables=("sparse_adam", 0.64)),
    "barometers:sparse_adam": Workload(sensor.Barometers, 200, tables=("sparse_adam", 0.002)),
    "lots:sgd": Workload(sensor.Lots, 200, tables=("sgd", 256.0), rate_decay="none"),
    "boilers:momentum": Workload(sensor.Boilers, 300, tables=("momentum", 1.28)),
    "boilers:sparse_adam": Workload(sensor.Boilers, 300, tables=("sparse_adam", 0.08)),
    "dense_boilers:momentum": _build_sorted(sensor.DenseBoilers, 300, ("momentum", 0.064)),
    "dense_boilers:adam": _build_sorted(sensor.DenseBoilers, 300, ("adam", 0.512)),
    "unfrozen_boilers:momentum": _build_sorted(
        regression.UnfrozenBoilers, 300, ("momentum", 0.032)
    ),
    "regions:sparse_adam": Workload(regression.Regions, 306, tables=("sparse_adam", 0.16)),
    "segments:adam": Workload(regression.Segments, 400, ("adam", 0.032), rate_decay="cosine"),
    "shifts:sparse_adam": Workload(sensor.Shifts, 300, tables=("sparse_adam", 0.32)),
    "few_shifts:sparse_adam": Workload(sensor.FewShifts, 300, tables=("sparse_adam", 0.64)),
    "dense_shifts:momentum": Workload(sensor.DenseShifts, 300, ("momentum", 0.001)),
    "shift_heads:momentum": Workload(sensor.ShiftHeads, 300, ("momentum", 0.002)),
    "round_robin:adam": Workload(probe.RoundRobin, 400, ("adam", 0.064)),
    "round_robin:momentum": Workload(probe.RoundRobin, 400, ("momentum", 0.4)),
    "distances:adagrad": Workload(probe.Distances, 400, tables=("adagrad", 3.2), rate_decay="none"),
    "distances:momentum": Workload(
        probe.Distances, 400, tables=("momentum", 256.0), rate_decay="cosine"
    ),
}

_AUTOENCODER = Workload(held_out.Autoencoder, 1500, ("adamw", 0.064))
_LONG_RATINGS = Workload(held_out.Ratings, 3000, tables=("sparse_adam", 0.16))
HELD_OUT_WORKLOADS = {
    "convnet:nesterov": Workload(held_out.ConvNet, 300, ("nesterov", 0.2)),
    "gru:rmsprop": Workload(held_out.Gru, 400, ("rmsprop", 0.016)),
    "fares:adam": Workload(held_out.Fares, 500, ("adam", 0.032)),
    "autoencoder:adamw": _AUTOENCODER,
    "warm_autoencoder:adagrad": Workload(
        held_out.Autoencoder, 400, ("adagrad", 0.001), pretraining=_AUTOENCODER
    ),
    "ratings:sparse_adam": Workload(held_out.Ratings, 800, tables=("sparse_adam", 0.16)),
    "warm_ratings:adagrad": Workload(
        held_out.Ratings, 400, tables=("adagrad", 0.02), pretraining=_LONG_RATINGS
    ),
    "reviews:adagrad": Workload(held_out.Reviews, 400, ("adam", 0.004), ("adagrad", 0.1)),
    "dlrm:sgd": Workload(held_out.Dlrm, 300, ("sgd", 0.8), ("sgd", 64.0)),
    "short_dlrm:adagrad": Workload(held_out.Dlrm, 100, ("adam", 0.016), ("adagrad", 0.2)),
    "retrieval:momentum": Workload(held_out.Retrieval, 400, tables=("momentum", 4.0)),
    "rare_accounts:rowwise_adagrad": Workload(
        held_out.RareAccounts, 500, ("adam", 0.128), ("rowwise_adagrad", 0.2)
    ),
    "assays:rmsprop": Workload(held_out.Assays, 400, ("rmsprop", 0.064)),
    "meters:momentum": Workload(held_out.Meters, 300, ("momentum", 0.1), ("momentum", 0.4)),
    "listings:sgd": Workload(held_out.Listings, 150, tables=("sgd", 1024.0)),
    "listings:adagrad": Workload(held_out.Listings, 150, tables=("adagrad", 0.8)),
    "short_baskets:sparse_adam": Workload(held_out.Baskets, 100, tables=("sparse_adam", 0.04)),
    "warm_positions:sparse_adam": Workload(
        held_out.WarmPositions, 200, tables=("sparse_adam", 1e-4)
    ),
    "species:momentum": _build_sorted(recipes.Species, 200, ("momentum", 1.6)),
    "species:adam": _build_sorted(recipes.Species, 200, ("adam", 0.032), rate_decay="none"),
    "lstm:sgd": Workload(recipes.Lstm, 200, ("sgd", 64.0), ("sgd", 64.0)),
    "spam:adagrad": Workload(recipes.Spam, 200, tables=("adagrad", 3.2)),
    "claims:adamw": Workload(recipes.Claims, 300, ("adamw", 0.032)),
    "experts:amsgrad": Workload(probe.Experts, 300, ("amsgrad", 0.032), rate_decay="cosine"),
    "demand:high_momentum": Workload(
        probe.Demand, 400, ("high_momentum", 0.016), rate_decay="steps"
    ),
    "forecasts:centered_rmsprop": Workload(
        probe.Forecasts, 400, ("centered_rmsprop", 0.00025), rate_decay="cosine"
    ),
    "terrain:sparse_adam": Workload(
        probe.Terrain, 300, ("adam", 0.032), ("sparse_adam", 0.04), rate_decay="steps"
    ),
    "skip_gram:sgd": Workload(probe.SkipGram, 300, tables=("sgd", 128.0)),
    "vehicles:sgd": Workload(probe.Vehicles, 300, tables=("sgd", 0.05)),
    "vehicles:rowwise_adagrad": Workload(probe.Vehicles, 300, tables=("rowwise_adagrad", 0.05)),
    "ads:sparse_adam": Workload(probe.Ads, 300, tables=("sparse_adam", 0.04), rate_decay="cosine"),
    "dialects:adamw": Workload(recipes.Dialects, 300, ("adamw", 0.064)),
    "dialects:momentum": Workload(recipes.Dialects, 300, ("momentum", 0.1)),
    "matches:momentum": Workload(recipes.Matches, 200, tables=("momentum", 1.0)),
    "matches:sparse_adam": Workload(recipes.Matches, 200, tables=("sparse_adam", 0.16)),
}
WORKLOADS = TUNING_WORKLOADS | HELD_OUT_WORKLOADS
SPLITS = {"tuning": TUNING_WORKLOADS, "held-out": HELD_OUT_WORKLOADS, "all": WORKLOADS}


@dataclass(frozen=True)
class Condition:
    workload_patterns: tuple[str, ...]
    """The workloads that the suite runs under this condition; all of them would cost too much."""
    fault_rules: str = ""
    worker_count: int = DEFAULT_WORKER_COUNT
    core_count: int = 3
    """The share of `--core-count` that one run takes."""
    has_relays: bool = True
    """The workers of each site share a relay, as those of a host do with `ltps node`."""
    late_workers: LateWorkers | None = None
    """With "first", the late workers also get the examples with the highest labels or ids."""


_LOSS = "{drop = 0.1}"
# 2% loss, and 20% in runs of 4 datagrams for 1 s in every 4 s, since a job lasts only seconds.
_BURSTS = (
    "{drop = 0.02}, {drop = 0.184, burst_length = 4, start_s = 1, duration_s = 1, period_s = 4}"
)
MAIN_CONDITION = "loss-10"
CONDITIONS = {
    "no-loss": Condition(
        ("mlp:momentum", "unscaled_linear:*", "warm_eta:*", "fares:*", "warm_ratings:*")
    ),
    MAIN_CONDITION: Condition(("*",), _LOSS),
    "no-relays": Condition(
        ("mixed_units_mlp:rmsprop", "outlier_linear:*", "news:sgd", "meters:*"),
        _LOSS,
        has_relays=False,
    ),
    "bursts": Condition(("mlp:momentum", "clicks:sgd", "warm_eta:*", "gru:*", "wide_*"), _BURSTS),
    # A step of 96 workers costs several CPU seconds.
    "96-workers": Condition(("short_*",), _LOSS, 96, 16),
    "late-random": Condition(
        (
            "mlp:momentum",
            "routes:*",
            "stores:momentum",
            "kilns:*",
            "lots:*",
            "temperatures:adam",
            "outlier_linear:*",
            "claims:*",
            "boilers:*",
            "regions:*",
            "few_shifts:*",
            "round_robin:momentum",
            "lstm:*",
            "meters:*",
            "vehicles:rowwise_adagrad",
            "dialects:adamw",
            "matches:*",
        ),
        "",
        48,
        8,
        late_workers="random",
    ),
    "late-biased": Condition(
        (
            "mixed_units_mlp:adagrad",
            "routes:*",
            "stores:*",
            "kilns:momentum",
            "dense_boilers:*",
            "unfrozen_boilers:*",
            "tenants:*",
            "species:momentum",
        ),
        "",
        48,
        8,
        late_workers="first",
    ),
}


def build_workload(name: str, condition_name: str, step_count: int | None = None) -> Workload:
    """Return the workload as the condition runs it, with `step_count` steps if that is given."""
    workload, late_workers = WORKLOADS[name], CONDITIONS[condition_name].late_workers
    return replace(
        workload,
        step_count=step_count or workload.step_count,
        has_sorted_sites=workload.has_sorted_sites or late_workers == "first",
    )


def match_name(name: str, patterns: Sequence[str]) -> bool:
    return any(fnmatchcase(name, pattern) for pattern in patterns)
