"""Events: the records that nodes write to their JSON Lines logs."""
