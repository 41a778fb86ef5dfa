"""Control messages, and the side of the control protocol that every node runs."""
