from ltps.worker.initial_value_source import InitialValueSource


def encode_initial_rows(layout, shard, values):
    size, reader = InitialValueSource(layout, values, None).open_rows(shard)
    return reader.read_bytes(size)
