# A prepared failback kept another program's write

Found by an independent model tester, in 5 of 5 runs on `e3604e0f`.

**Symptom.** After `failback --prepare`, a program wrote to the production volume's backing file. The final `failback` succeeded without a warning, and production served that block.
Only the background verification reported it later.

**Cause.** `VolumeFailback::copy_cut` copied only the changes since the previous scan, and neither inspected the volume nor read its foreign write count.
`LocalVolume::note_foreign_writer` also discarded the event while the volume was refused.

**Fix.** A refused volume counts foreign writes too. Each copy of a failback inspects the volume first, and compares every block if the count has changed since the last
scan of the whole volume. The foreign data is overwritten, and is not added to the salvage image. The last copy is repeated once if the count changes during it.
An unbounded repetition would never end with a loop device attached, so a write during the repetition only starts a verification. No number of repetitions helps against a program that keeps writing, because it can always write after the last one.
`UndoesTheWritesOfAProgramThatKeepsWriting` is the expected failure.

**Tests.** `test_prepared_failback_undoes_a_foreign_write`, which failed before, and `PreparedFailbackTest`.
