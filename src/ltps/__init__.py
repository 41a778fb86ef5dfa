"""A loss-tolerant parameter server for PyTorch."""
