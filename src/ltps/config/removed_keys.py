"""The keys of earlier releases whose mechanism no longer exists, and the upgrade step of each."""

UPGRADE_STEPS: dict[str, str] = {}
