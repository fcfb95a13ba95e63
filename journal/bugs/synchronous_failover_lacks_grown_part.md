# A synchronous failover lacked bytes of a grown volume that clients had read

Found by reading, and then reproduced.

**Symptom.** A synchronous volume grows over storage that holds data. `volume grow` succeeds, and clients read the added part. A failover
during its copy had every acknowledged write, but zeros for the added bytes that had not been copied.

**Cause.** The sync session continues during that copy, so the final point includes a volume that no write and no copy has completed.

**Options.** Ending the session would stop the stream's writes for the whole copy. Making reads wait for their blocks would stall a client
that probes the end of the device.

**Fix.** In a sync session, clients keep the old size until the added part is committed, and `volume grow` waits for that. A failover before then
has the new size with a part of those bytes, which no client has seen. After a splitter's restart the new size is served at once, because no
write is acknowledged before the resync has ended.

**Test.** `test_repair_scope.py::test_synchronous_volume_has_its_new_size_only_when_a_failover_has_the_added_part`.

An independent model tester (`test_growth_returns_before_new_size.py`) then found that the command returned silently before the new size was served, if
the stream lacked another volume. It now lists that host as unconfirmed, with a warning.

**Cost.** The added part of a synchronous block device is usable only after it has been read once. `group set-mode async` ends the wait.
