# Another run's stores were overwritten, erased or claimed

**Found by** independent model testers of recovery and of the operator's tools.

**Symptom.** A job that refused a store pruned it as it exited. After `hosts/` was copied without `owners/`, `--restart`
of one night erased another. A new night claimed the stores of a job of release 0.1.

**Cause.** Stores applied any update. A launcher adopted every directory without an owner, and wrote the owner before
the coordinator had seen the stores.

**Fix.** A store refuses an update of another run, and an accepted launch refuses the host instead of ending. A launcher
selects directories by the run's id or their recorded output directory. It offers others only if they hold one run; if
the coordinator rejects them, it starts again without them. Owners of existing directories are written after the
acceptance, with fsync.

**Cost.** One more start of a launcher that has offered such stores.

**Test.** `test_host_with_the_stores_of_another_night_is_refused_unchanged` in tests/launcher/test_nights.py,
`test_copied_stores_of_two_runs_stay_apart` in tests/launcher/test_new_runs.py, and
`test_new_run_leaves_the_stores_of_release_0_1_in_its_data_directory` in tests/launcher/test_releases.py.
