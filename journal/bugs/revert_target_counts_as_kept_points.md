# A revert's target counted as a kept point

**Found by** a model tester, with plain use.

**Symptoms.** After a rollback whose target had no hold, a group on recovery disks over 75% full stopped replicating for good. On any disk, the volume's current data counted towards `thinned_size`,
so kept points and bookmarks were dropped although they needed 3 of 24 MiB.

**Cause.** The journal pins the target of a revert by itself. The copy reported every pin except the coordinator's other pins as storage of kept points, and on a short disk its trimming waited until that was dropped.
The coordinator had nothing to drop, and only trimming could release the revert. The coordinator subtracted only the target's exclusive bytes, which earlier kept points share.

**Fix.** `CopyMaintenance::describe_history` counts what dropping the listed kept points would free: the bytes that they need, and that neither another listed pin nor `StreamJournal::list_implicit_pins` needs.
That also covers a target that is itself a kept point, the pins of archive fetches, and ended pins that the journal has not released yet. Without a kept point the count is zero, so the wait ends.

**Tests.** `tests/system/test_rollback_pins.py`.

**Cost.** A report of a copy with kept points measures its layers' history twice instead of once.
