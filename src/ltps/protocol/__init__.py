"""Protocol state machines. They perform no I/O and take the time as an argument."""
