"""Model description, placement, codecs and optimizers."""
