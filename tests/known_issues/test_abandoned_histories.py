"""A host that returns must not revive the steps that a restored backup has abandoned."""

from tests.known_issues.support import mark_known_issue
from tests.recovery.test_abandoned_histories import BackupHosts


@mark_known_issue("a launch without --resume still accepts a late host's checkpoint", strict=False)
def test_returning_host_does_not_replace_the_steps_that_followed_a_backup(jobs):
    hosts = BackupHosts(jobs, "ab")
    hosts.run_hosts("abc", 6)
    hosts.restore_backup()
    assert hosts.run_hosts("ab", 4, increment=100) == 202
    assert hosts.run_hosts("abc", 8) == 206


@mark_known_issue("a backup of all stores equals an ordinary relaunch", strict=False)
def test_host_that_joined_after_a_backup_does_not_replace_the_steps_that_followed_it(jobs):
    hosts = BackupHosts(jobs, "abc")
    hosts.run_hosts("abd", 6)
    hosts.restore_backup()
    assert hosts.run_hosts("abc", 4, increment=100) == 202
    assert hosts.run_hosts("abd", 8) == 206
