"""Compares ltps with gloo and TorchRec on loopback, without loss."""
