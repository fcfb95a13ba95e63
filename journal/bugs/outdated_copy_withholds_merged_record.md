# A record counted as lost although an outdated copy had its needed bytes

Found by the simulation (`random`, seed 45095722 of version 0.5.0).

**Symptom.** A record was corrupt in one copy. The other had paused, left the in-sync set and trimmed past that record. An offered image then failed reads.

**Cause.** An outdated copy sent the record's extent from its oldest image, and only the record's checksum could verify that. Later writes had replaced a part, and the mismatch counted as absence.

**Fix.** The reply names that image, its position and the sender's epochs. The receiver accepts it if the two logs are equal up to that position, and it has no older readable image with the record.

**Rejected.** Sending the image at the higher of the two floors needs the outdated log to reach that floor. Without the comparison of the logs, a copy that a salvage has superseded would supply lost writes.

**Test.** `OutdatedPeerTest`, with and without divergence.
