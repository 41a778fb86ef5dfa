import math
from unittest.mock import Mock

import numpy as np
import pytest

from ltps.exchange.owner import clipping
from ltps.exchange.plans.plan import DeferredRows, Plan, Rows, split_by_label
from ltps.exchange.plans.step_plans import StepPlan
from ltps.exchange.wire import payloads
from ltps.link.flows import PartialPayload
from ltps.tensors.layout import ANY_ID

WIDTHS = np.array([64, 3, 70])


@pytest.mark.parametrize("rows_type", [Rows, DeferredRows])
def test_rows_of_several_widths_keep_their_sums_while_the_plan_grows(rows_type):
    generator, plan = np.random.default_rng(0), Plan(WIDTHS)
    rows, expected = rows_type(plan), {}
    for _ in range(20):
        segment, ids = generator.integers(3), generator.choice(300, 40, replace=False) << 40
        values = generator.standard_normal((40, WIDTHS[segment]), np.float32)
        is_selected = generator.random(40) < 0.8
        rows.add_rows(plan.insert_rows(int(segment), ids), values.ravel(), is_selected)
        for row_id, row in zip(ids[is_selected], values[is_selected], strict=True):
            expected[segment, row_id] = expected.get((segment, row_id), 0) + row

    positions = rows.list_positions()
    keys = list(zip(plan.groups[positions], plan.ids[positions], strict=True))
    assert sorted(keys) == sorted(expected)
    assert np.array_equal(rows.gather_rows(positions), np.concatenate([expected[k] for k in keys]))

    parts = [generator.permutation(len(keys[start::3])) * 3 + start for start in (0, 1)]
    buffers = [np.empty(plan.count_values(positions[part]), np.float32) for part in parts]
    rows.gather_parts([(positions[part], out) for part, out in zip(parts, buffers, strict=True)])
    for part, values in zip(parts, buffers, strict=True):
        assert np.array_equal(values, np.concatenate([expected[keys[index]] for index in part]))


@pytest.mark.parametrize("count", [0, 1, 700, 5000])
def test_lookup_finds_exactly_the_inserted_keys(count):
    generator, plan = np.random.default_rng(0), Plan(WIDTHS)
    segments, ids = generator.integers(3, size=(2, 9000)), generator.integers(3000, size=(2, 9000))
    plan.insert_rows(segments[0, :count], ids[0, :count] << 51)
    expected = {key: index for index, key in enumerate(zip(plan.groups, plan.ids, strict=True))}
    positions = plan.find_positions(ids[1] << 51, segments[1]).tolist()
    assert positions == [expected.get(k, -1) for k in zip(segments[1], ids[1] << 51, strict=True)]


def test_matches_follow_the_growth_of_both_plans():
    generator = np.random.default_rng(0)
    plan, other = plans = StepPlan(0, WIDTHS, 0), StepPlan(1, WIDTHS, 0)
    for _ in range(40):
        for index in generator.integers(2, size=2):
            plans[index].insert_rows(generator.integers(3, size=9), generator.integers(99, size=9))
        expected = other.find_positions(plan.ids, plan.groups)
        assert np.array_equal(plan.match_rows(other)[: plan.count], expected)
    assert 0.3 < np.mean(expected >= 0) < 0.9


@pytest.mark.parametrize("labels", [[], [2, 2], [3, 0, 3, 1, 0]])
def test_split_by_label_keeps_the_order_of_items(labels):
    parts = split_by_label(np.arange(len(labels)), np.array(labels, np.int64))
    expected = [(k, [i for i, item in enumerate(labels) if item == k]) for k in sorted({*labels})]
    assert [(label, items.tolist()) for label, items in parts] == expected


@pytest.mark.parametrize("ids", [[], [0], [255, 256], [2**32], [-1, 5], [-(2**63), 2**63 - 1]])
def test_keys_keep_any_id(ids):
    ids = np.array(ids, np.int64)
    segments, layout = 1 + np.arange(len(ids)) * 300, Mock(row_counts=np.full(302, ANY_ID))
    actual_segments, actual_ids = payloads.Keys.from_arrays(segments, ids).decode_arrays(layout)
    assert (actual_segments.tolist(), actual_ids.tolist()) == (segments.tolist(), ids.tolist())


def test_a_row_counts_as_received_only_if_all_its_bytes_are():
    generator, chunk_size, header_size = np.random.default_rng(0), 200, 48
    widths = WIDTHS[generator.integers(3, size=100)]
    size = header_size + 4 * widths.sum()
    is_received = generator.random(-(-size // chunk_size)) < 0.8
    partial = PartialPayload(np.zeros(size, np.uint8), chunk_size, is_received)

    has_byte = is_received.repeat(chunk_size)[header_size:size]
    expected = [row.all() for row in np.split(has_byte, 4 * widths.cumsum()[:-1])]
    assert 0 < sum(expected) < len(expected)
    assert payloads.find_received_rows(partial, header_size, 4 * widths).tolist() == expected


@pytest.mark.parametrize("norm_type", [0.5, 1, 2, 3, math.inf])
@pytest.mark.parametrize("scale", [0, 1e-30, 1, 1e30])
def test_norm_does_not_depend_on_the_placement_or_order_of_rows(norm_type, scale):
    generator = np.random.default_rng(0)
    matrix = (generator.standard_cauchy((999, 16)) * scale).astype(np.float32)
    norms = set()
    for owner_count in 1, 3, 64:
        parts = np.array_split(generator.permutation(matrix), owner_count)
        totals = [clipping.sum_powers([part], norm_type) for part in parts]
        norms.add(clipping.compute_norm(totals, norm_type))

    expected = np.linalg.norm(matrix.ravel().astype(np.float64), norm_type)
    assert list(norms) == [pytest.approx(expected, rel=1e-7, abs=0)]


def test_step_plan_keeps_the_newest_values_of_each_row_while_it_grows():
    generator, plan, expected = np.random.default_rng(0), StepPlan(0, WIDTHS, 0), {}
    for _ in range(20):
        segment, ids = int(generator.integers(3)), generator.choice(300, 40, replace=False)
        positions = plan.insert_rows(segment, ids)
        values = generator.standard_normal((40, WIDTHS[segment]), np.float32)
        expected.update(zip(positions.tolist(), values.copy(), strict=True))
        plan.store_values(positions, values.ravel())

    positions = generator.permutation(plan.count)
    expected_values = np.concatenate([expected[position] for position in positions])
    assert np.array_equal(plan.rows.gather_rows(positions), expected_values)
