# Maintenance closed the only member at an unreadable sector

Found by an independent model tester, in 2 of 2 runs.

**Symptom.** While the other appliance was stopped, a sector with a batch header of the newest segment failed. The copy closed itself and could not reopen, so the
stream had no primary until `copy declare-lost`, which gave up the writes after the damage.

**Cause.** One I/O error in maintenance or scrubbing closes the journal, but unreadable sectors were masked only after three errors.

**Fix.** While it is open, the only member masks the unreadable sectors of its segments from the first error, so they are repaired like corrupt ones.
Other files, and a copy that is being opened, still need three errors.

**Failed attempt.** Applying the transfers' rule to the scrubber left the test failing, because the journal returns a failed scrub's error from all later maintenance.

**Tests.** `MaintenanceDoesNotCloseTheOnlyMember`, and `TransientSectorErrorOfTheOnlyMemberLosesNoBlock` as a control.

**Cost.** Such a sector is reported as corrupt data, without `copy_disk_error`.

**Second fix.** A restart before the segment was repaired or indexed still lost the later writes, because the sector held the only list of the extents that its batches wrote.
The [segment's parity](../segment-parity.md) now restores it. The tests are `OnlyMemberRestartsWithAnUnreadableUnindexedHeader` and `test_only_copy_restarts_without_a_sector_of_its_last_segment`.
