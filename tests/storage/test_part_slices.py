import numpy as np
import pytest

from ltps.checkpoint.format import CorruptDataError, PartDigest
from ltps.checkpoint.part_placement import list_placements, select_source_slots
from ltps.checkpoint.part_slices import PAGE_SIZE, PartSlice
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec, ParameterSpec
from ltps.tensors.slots import SLOT_COUNT
from tests.storage.builders import (
    MODEL,
    NORMAL,
    SITES,
    create_states,
    encode_state,
    open_part_slice,
    train_states,
)

LARGE_MODEL = ModelSpec((ParameterSpec("table", (200_000, 64), 2, True, NORMAL),), MODEL.groups)


@pytest.mark.parametrize("home_count", [1, 3])
@pytest.mark.parametrize(("old_count", "new_count"), [(4, 5), (5, 2), (1, 4), (5, 5)])
def test_restore_reads_each_byte_about_once(old_count, new_count, home_count):
    states = create_states(old_count, LARGE_MODEL, min(home_count, old_count))
    parts, read_sizes = list(map(encode_state, states)), []
    layout = Layout(LARGE_MODEL, new_count, min(home_count, new_count))
    placements = list_placements(states[0].layout, SITES)
    for shard in range(new_count):
        for source, bounds in select_source_slots(layout, SITES, placements, shard).items():

            def read_file(offset, length, part=parts[source]):
                read_sizes.append(len(data := part[offset : offset + length]))
                return data

            info = PartDigest([parts[source]]).get_info()
            list(PartSlice(read_file, info, bounds).iterate_pieces())
    assert 1 <= sum(read_sizes) / sum(map(len, parts)) < 1.1


def test_slice_never_has_a_corrupt_byte(monkeypatch):
    monkeypatch.setattr("ltps.checkpoint.part_slices.PAGE_SIZE", PAGE_SIZE >> 10)
    part = encode_state(train_states(create_states(1), range(2))[0])
    info, slots = PartDigest([part]).get_info(), [(1000, 2000)] * 3
    expected, outcomes = open_part_slice(part, slots).read_range(0, len(part)), set()
    for offset in range(0, len(part), 29):
        corrupt = part[:offset] + bytes([part[offset] ^ 1]) + part[offset + 1 :]
        for data in (corrupt, part[:offset]):
            try:
                actual = open_part_slice(data, slots, info).read_range(0, len(part))
            except CorruptDataError:
                outcomes.add("refused")
            else:
                assert actual == expected
                outcomes.add("unaffected")
    assert outcomes == {"refused", "unaffected"}


def test_intact_part_of_another_step_is_refused():
    [state] = create_states(1)
    info = PartDigest([encode_state(state)]).get_info()
    state.parameters[1][0, 0] += np.float32(1)
    with pytest.raises(CorruptDataError, match="checksum mismatch"):
        open_part_slice(encode_state(state), [(0, SLOT_COUNT)] * 3, info)
