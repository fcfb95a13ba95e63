# A backup whose sessions keep timing out is never replaced

Found by the simulation's scenario `unfit_appliance`.

**How it showed.** A backup on a disk of 8 KiB/s left the set because it was not current. Every later session timed out, and the stream kept one copy although a spare appliance was free.

**Cause.** The time outside the set counted only for a backup that was unreachable or had been found slow, which needs a session that gets further.

**Fix.** It also counts after a session that has timed out.

**Test.** `unfit_appliance`, where one seed of 16 showed it. **Cost.** None.
