# A trim during a command refused an archived point

**Symptom.** `scripts/check-faults --duration 10m --mode async --seed 1 archive` twice saw `image open` exit with 3 for a listed point.
The first guess, the nearby fault `unmount_archive`, was wrong: the message was the journal's, which the archive's resolution never returns for a trimmed point.

**Cause.** The point was resolved in the journal, so no archived cut was reserved. A trim was committed before the transaction that pins the point, and `select_cut` found it in neither place.
`rollback` and `failover --at` had the same race.

**Fix.** After such a failure, the three commands resolve the same GSN again, and repeat the transaction once. A workflow releases its start mutex first, because the resolution can wait 15 s for an upload.
A resolution also checks its point again after it has fetched the label. Reserving the archived cut in advance was rejected, since local points would then depend on the archive.

**Test.** The scenario `trimmed_resolution` covers `image open` and `rollback`. `failover` shares `begin_at_point` with the latter.
