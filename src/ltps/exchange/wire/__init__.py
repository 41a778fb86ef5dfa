"""What the processes of the exchange send to each other."""
