"""The coordinator: membership, generations and checkpoint commits."""
