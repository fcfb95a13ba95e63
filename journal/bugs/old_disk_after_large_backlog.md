# An old disk after a stop with a large backlog left the health `ok`

**Symptom.** After a stop with over 1 GiB unreplicated, an old disk that matched the fingerprints was replicated. The point before it was held for only 24 h, without a reason in the status.

**Cause.** Such a stop stored no digest, and a backlog always differs from the recovery site, so the resync reported nothing.

**Fix.** The stop digests 512 evenly spaced marked blocks instead. A difference refuses the disk, and a match confirms nothing. A regular file with changed attributes and
unconfirmed marks also gets the reason and the indefinite hold of a power loss.

**Block devices** have no attributes, so that reason was at first rejected for them: every restart during a long resync needs a confirmation. But the hold then ended after 24 h, with the last copy of the replaced blocks.
They now get the reason too, unless the volume is a standby's or has never been recorded. A stored backlog with every write needs no resync, and so no confirmation.

**What remains.** An old disk that differs only in blocks outside the sample passes. Only a digest of all of them tells it from the current disk, and a stop cannot read a backlog of any size within its time limit.

**Tests.** `test_resync_of_a_block_device_with_a_large_backlog_is_held_until_the_operator_confirms`, `SampledDigestRefusesAnOldFileAndDoesNotConfirmTheCurrentOne` and `TouchedFileIsServedAfterAStopWithoutDigest`.
