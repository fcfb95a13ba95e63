# A rollback kept another program's write of the last second

Found by an independent model tester.

**Symptom.** A script overwrote a volume's file and ran `rollback` at once. The rollback succeeded, and the block kept the foreign data. With a pause of 2 s, it was restored.

**Cause.** The splitter inspects each volume once a second, and a rollback read `has_foreign_writer` from the last inspection. A switchover's refusal read it likewise, so the
standby would have overwritten the block. A rollback to a point of the other direction compares every block, and was not affected. A failback does so only in its first copy, and had [a bug of the same kind](prepared_failback_keeps_foreign_write.md).

**Fix.** Both now inspect the volume first. The switchover does so in its restore round, so that hung storage does not block the next assignment. An inspection consumes the
kernel's events, so a concurrent or cancelled one could hide them from the other. The file now keeps the event until an inspection has completed.

**Tests.** `UndoesAForeignWriteSinceTheLastInspection` and `SwitchoverIsRefusedAfterAForeignWriteSinceTheLastInspection`. Both failed before. Concurrent inspections have no test.
