"""Compares ltps with gloo and TorchRec on loopback, by default without loss."""
