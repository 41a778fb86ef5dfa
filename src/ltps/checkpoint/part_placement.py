"""Which rows the parts of a checkpoint have, and which of them each shard of a job restores.

A row of a table that is movable in both jobs stays in its saved home, if the restoring job has that
site. Every other row goes to its default shard. `sites` is `cluster.sites` throughout.
"""

from collections.abc import Sequence

from ltps.checkpoint.format import PartPlacement, SlotBounds
from ltps.tensors.layout import Layout


def list_placements(layout: Layout, sites: Sequence[str]) -> list[PartPlacement]:
    """Describe the part of each shard."""
    placements, segments = [], tuple(layout.movable_segments)
    for shard in range(layout.shard_count):
        slots, home_slots = layout.get_default_slots(shard), layout.get_home_slots(shard)
        site, home_bounds = sites[layout.get_home(shard)], (home_slots.start, home_slots.stop)
        placements.append(PartPlacement(site, slots.start, slots.stop, segments, home_bounds))
    return placements


def find_saved_home(layout: Layout, sites: Sequence[str], placement: PartPlacement) -> int | None:
    """Return the home of `layout` that stands for a part's site."""
    return sites.index(placement.home) if placement.home in sites[: layout.home_count] else None


def find_saved_homes(
    layout: Layout, sites: Sequence[str], placement: PartPlacement
) -> dict[int, int]:
    """By segment, the home of a part's rows. The other segments go to their default shards."""
    if (home := find_saved_home(layout, sites, placement)) is None:
        return {}
    return dict.fromkeys(set(placement.movable_segments) & set(layout.movable_segments), home)


def select_source_slots(
    layout: Layout, sites: Sequence[str], placements: Sequence[PartPlacement], shard: int
) -> dict[int, SlotBounds]:
    """By source shard, the slots from which `shard` takes all rows of that part."""
    default_slots, home_slots = layout.get_default_slots(shard), layout.get_home_slots(shard)
    sources = {}
    for source, placement in enumerate(placements):
        saved_ranges = (placement.slot_start, placement.slot_stop), placement.home_slots
        if not any(_intersect_slots(bounds, home_slots)[1] for bounds in saved_ranges):
            continue
        selected = [default_slots] * len(layout.segments)
        for segment, home in find_saved_homes(layout, sites, placement).items():
            selected[segment] = home_slots if home == layout.get_home(shard) else range(0)
        saved_bounds = placement.list_slot_bounds(len(layout.segments))
        bounds = tuple(map(_intersect_slots, saved_bounds, selected))
        if any(stop for _, stop in bounds):
            sources[source] = bounds
    return sources


def _intersect_slots(bounds: tuple[int, int], slots: range) -> tuple[int, int]:
    """An empty intersection is (0, 0)."""
    start, stop = max(bounds[0], slots.start), min(bounds[1], slots.stop)
    return (start, stop) if start < stop else (0, 0)
