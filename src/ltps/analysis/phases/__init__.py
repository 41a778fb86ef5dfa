"""When the machines ended each phase of a job's last steps, on one time axis."""
