# An old disk after a stop with a large backlog left the health `ok`

**Symptom.** After a stop with over 1 GiB unreplicated, an old disk that matched the fingerprints was replicated. The point before it was held for only 24 h, without a reason in the status.

**Cause.** Such a stop stored no digest, and a backlog always differs from the recovery site, so the resync reported nothing.

**Fix.** The stop digests 512 evenly spaced marked blocks instead. A difference refuses the disk, and a match confirms nothing. A regular file with changed attributes and
unconfirmed marks also gets the reason and the indefinite hold of a power loss.

**Rejected.** That reason for block devices, which have no attributes: every restart during a long resync would need a confirmation. An old block device that differs in none of the samples stays in the fault model.

**Tests.** `SampledDigestRefusesAnOldFileAndDoesNotConfirmTheCurrentOne` and `TouchedFileIsServedAfterAStopWithoutDigest`.
