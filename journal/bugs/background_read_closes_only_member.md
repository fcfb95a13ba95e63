# Maintenance closed the only member at an unreadable sector

Found by an independent model tester, in 2 of 2 runs.

**Symptom.** While the other appliance was stopped, a sector with a batch header of the newest segment failed. The copy closed itself and could not reopen, so the
stream had no primary until `copy declare-lost`, which gave up the writes after the damage.

**Cause.** One I/O error in maintenance or scrubbing closes the journal, but unreadable sectors were masked only after three errors.

**Fix.** While it is open, the only member masks the unreadable sectors of its segments from the first error, so they are repaired like corrupt ones.
Other files, and a copy that is being opened, still need three errors.

**Failed attempt.** Applying the transfers' rule to the scrubber left the test failing, because the journal returns a failed scrub's error from all later maintenance.

**Tests.** `MaintenanceDoesNotCloseTheOnlyMember`, and `TransientSectorErrorOfTheOnlyMemberLosesNoBlock` as a control.

**Cost.** Such a sector is reported as corrupt data, without `copy_disk_error`. A restart before the segment is repaired or indexed still needs another copy of that batch, or
[`copy declare-lost`](corrupt_batch_header_blocks_second_copy.md).

**What a fix of that needs.** The sector holds the only list of the extents that its batch wrote, so after a restart any block of a later image could be outdated, and serving it could return wrong bytes.
The record headers must be stored a second time in another sector before the acknowledgement, which is a new segment version, or the host must resend the batch.
Sealing and indexing the segment at the first error would help only if the sector fails before the restart. `OnlyMemberRestartsWithAnUnreadableUnindexedHeader` is the expected failure.
