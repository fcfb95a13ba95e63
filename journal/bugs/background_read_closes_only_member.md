# Open: maintenance closes the only member at an unreadable sector

Found by an independent model tester, in 2 of 2 runs.

**Symptom.** While the other appliance is stopped, a sector with a batch header of the newest segment fails. The copy closes itself and cannot reopen, so the
stream has no primary until `copy declare-lost`, which gives up the writes after the damage.

**Cause.** Only transfers keep the only member open at a read error. The journal's maintenance closes it at any I/O error.

**Failed attempt.** Applying the transfers' rule to the scrubber left the test failing.

**Next step.** Let `run_maintenance` tell a failed read from a failed write, after which the journal must still be reopened.

**Test.** `UnreadableSectorTest.MaintenanceDoesNotCloseTheOnlyMember`, which expects the failure.

`0766ccd` has a fix, with which the tester's script passed. It was reverted because it has had no independent test.
