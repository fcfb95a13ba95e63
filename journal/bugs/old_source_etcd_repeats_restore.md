# A restored source etcd made a host repeat a finished restore

Found by an independent model tester: `old_source_etcd_repeats_restore`.

**How it showed.** With a backup from during a rollback or failback, a restarted host ran that restore again over newer writes. In the
failback it then crashed.

**Cause.** Only a running session compared specification revisions. The crash came from clearing the failback's states under its round.

**Fix.** The group record stores the revision of every specification that changed it or had a restore, and the host ignores older ones. It
still applies the mode and serves, so production does not wait for the link. The states are cleared only without a round.

**Test.** `test_source_etcd_loss.py::test_restored_etcd_does_not_repeat_a_finished_failback`.

**Cost.** One store of the state files per round of a restore.
