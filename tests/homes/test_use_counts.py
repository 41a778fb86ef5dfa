"""The choice of homes, on Zipf ids."""

import numpy as np
import pytest

from ltps.exchange.homes.use_counts import UseCounts

ROW_COUNT, SITE_COUNT = 60_000, 3


class Table:
    def __init__(self, id_counts=(5000,) * SITE_COUNT):
        self.generator, self.id_counts = np.random.default_rng(0), id_counts
        self.homes = np.arange(ROW_COUNT) % SITE_COUNT
        self.owners = [UseCounts(SITE_COUNT) for _ in range(SITE_COUNT)]
        for owner in self.owners:  # Counts move with their rows.
            owner.store = self.owners[0].store
        self.step = self.move_count = 0

    def train_steps(self, step_count, regions):
        """Return the remote share of the last step. Site i uses the ids of `regions[i]`."""
        for _ in range(step_count):
            self.step += 1
            is_used = np.zeros((ROW_COUNT, SITE_COUNT), np.bool_)
            for site, (region, count) in enumerate(zip(regions, self.id_counts, strict=True)):
                ranks = self.generator.uniform(ROW_COUNT**-0.05, 1, count) ** -20
                is_used[(ranks.astype(int) + region * ROW_COUNT // 3) % ROW_COUNT, site] = True
            ids = np.flatnonzero(is_used.any(axis=1))
            remote_share = 1 - is_used[ids, self.homes[ids]].sum() / is_used.sum()
            homes, shares = self.homes[ids], np.array(self.id_counts) / sum(self.id_counts)
            for home, owner in enumerate(self.owners):
                own_ids = ids[is_own := self.homes[ids] == home]
                homes[is_own] = owner.record_uses(
                    own_ids, is_used[own_ids], homes[is_own], self.step, shares
                )
            self.move_count += np.count_nonzero(homes != self.homes[ids])
            self.homes[ids] = homes
        return remote_share


def test_homes_follow_regional_data_and_its_change():
    table = Table()
    assert table.train_steps(1, [0, 1, 2]) > 0.6
    assert table.train_steps(100, [0, 1, 2]) < 0.25
    assert table.train_steps(1, [1, 2, 0]) > 0.85
    assert table.train_steps(500, [1, 2, 0]) < 0.25


@pytest.mark.parametrize("id_counts", [(5000, 5000, 5000), (10_000, 5000, 2500), (5000, 0, 0)])
def test_shuffled_data_moves_no_row(id_counts):
    table = Table(id_counts)
    table.train_steps(200, [0, 0, 0])
    assert table.move_count == 0


def test_scan_finds_exactly_the_expired_rows_that_stay():
    counts, ids = UseCounts(2), np.arange(100)
    for step, part in (0, ids), (30, ids[:40]):
        counts.record_uses(
            part, np.ones((len(part), 2), np.bool_), np.zeros_like(part), step, np.full(2, 0.5)
        )
    counts.mark_leaving_rows(ids[90:])
    counts.store.remove_ids(ids[80:90])
    expired = np.concatenate([counts.list_expired_ids(35, 20) for _ in range(10)])
    assert sorted(expired) == list(range(40, 80))
