"""The worker side of the protocol, without PyTorch."""
