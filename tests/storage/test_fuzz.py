"""Mutation fuzzing of the checkpoint parsers. LTPS_FUZZ_COUNT sets the inputs per parser."""

import os
import random
import re

import pytest

from ltps.checkpoint.format import CorruptDataError, Manifest, decode_record, encode_record
from ltps.checkpoint.parts import (
    decode_buffers,
    decode_workers_part,
    encode_workers_part,
    load_shard_part,
)
from ltps.exchange.assignment import WorkerState
from tests.storage.builders import create_states, encode_state, save_checkpoint

INPUT_COUNT = int(os.environ.get("LTPS_FUZZ_COUNT", 3000))
HEADER_SIZE = 1200
TOKEN_PATTERN = re.compile(rb'"[\w.]+"|\[[0-9,]*\]|[0-9]+')
TOKENS = b'-1 0 1 1e999 null [] {} "" "\\ud800" "9.slot2" "1.slot2" 18446744073709551616'.split()


def mutate_bytes(generator, original):
    start = generator.randrange(min(len(original), generator.choice([HEADER_SIZE, 1 << 30])))
    removed_count = generator.choice([1, 1, 2, 9, len(original)])
    inserted = generator.randbytes(generator.choice([0, 1, 1, 9]))
    return original[:start] + inserted + original[start + removed_count :]


def mutate_json(generator, text):
    matches = list(TOKEN_PATTERN.finditer(text))
    start, stop = generator.choice(matches).span()
    candidates = generator.choice([[*TOKENS, b"[" * 5000], [match[0] for match in matches]])
    return text[:start] + generator.choice(candidates) + text[stop:]


def mutate_header(generator, original):
    """Keep the length prefix consistent, so that the mutation reaches the header's validation."""
    stop = 8 + int.from_bytes(original[:8], "little")
    header = mutate_json(generator, original[8:stop])
    return len(header).to_bytes(8, "little") + header + original[stop:]


def fuzz_parser(parse, original, mutate_structure):
    """Return the results of the accepted inputs. Only CorruptDataError may reject an input."""
    generator = random.Random(0)
    results = []
    for _ in range(INPUT_COUNT):
        mutate = generator.choice([mutate_bytes, mutate_structure])
        try:
            results.append(parse(mutate(generator, original)))
        except CorruptDataError:
            continue
    assert len(results) < INPUT_COUNT / 2
    return results


def test_mutated_manifest_never_decodes_to_another_manifest(tmp_path):
    [manifest] = save_checkpoint(tmp_path, create_states(2), 5)[0].list_manifests()
    record = encode_record(manifest)
    results = fuzz_parser(lambda data: decode_record(data, Manifest), record, mutate_json)
    assert all(result == manifest for result in results)


@pytest.mark.parametrize("shard_count", [3, 4])
def test_mutated_shard_part_raises_only_corrupt_data_error(shard_count):
    states = create_states(shard_count)[:1]
    part = encode_state(create_states(4)[0])
    fuzz_parser(lambda data: load_shard_part(states, 0, 4, [data]), part, mutate_header)


@pytest.mark.parametrize("parse", [decode_workers_part, decode_buffers])
def test_mutated_worker_state_raises_only_corrupt_data_error(parse):
    part = encode_workers_part({index: WorkerState(9, b"buffers", b"state") for index in (0, 3)})
    fuzz_parser(parse, part, mutate_header)
