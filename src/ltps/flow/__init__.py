"""Large messages over lossy datagrams: the transport of the bucket exchange."""
