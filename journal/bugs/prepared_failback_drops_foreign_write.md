# A prepared failback overwrote another program's write unsaved

Found by a model tester, as a contradiction between the invariant of preservation and the runbook.

**Symptom.** A write to the production file between `failback --prepare` and `failback` was in no salvage image.

**Cause.** A volume that had been saved once stayed overwritable. The [earlier fix](prepared_failback_keeps_foreign_write.md) only made the copy complete.

**Fix.** Before each round but the last, a volume with a foreign write is checked as after a splitter's restart, which asks for a new salvage image if it differs. The third such image stops the failback instead,
because a program that keeps writing would cause them without end. The last round is left alone: no site serves during it, and a write then is concurrent with the overwrite.

**Tests.** `test_prepared_failback_undoes_a_foreign_write`, which now also reads the salvage image, and `test_failback_stops_while_another_program_keeps_writing`.

**Cost.** Up to one more read of a volume per round in which another program had it open for writing.
