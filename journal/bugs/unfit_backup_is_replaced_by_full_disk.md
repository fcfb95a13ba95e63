# An appliance that had lacked etcd never got its copy back

Found by an independent model tester of the fitness rules: `unfit_backup_is_replaced_by_full_disk`. Version 0.4.0 did not replace such an appliance.

**How it showed.** A backup without etcd was replaced by a spare with a full disk. After its return, the move neither finished nor was undone.

**Cause.** Only the replacement of a dead appliance was recorded for undoing.

**Fix.** That of an unfit one is too, and it is undone only once the appliance is fit. A disk that
[cannot hold the copy](placement_ignores_free_space.md) is no longer chosen.

**Test.** `test_cut_off_nodes.py`. **Cost.** None.
