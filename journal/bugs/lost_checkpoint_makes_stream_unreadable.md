# One lost checkpoint made a whole stream unreadable

Found by reading.

**Symptom.** If a checkpoint object was lost, and its writer stopped before the next inventory, no point of the group restored.

**Cause.** A manifest lists only the spans that its checkpoint lacks.

**Fix.** Each checkpoint is stored twice, and the inventory replaces both if one is lost. Release 0.6.0 ignores the duplicate and deletes it, which leaves the earlier state.

**Cost.** One more request per checkpoint, which follows 64 changes of the spans.

**Test.** `CheckpointThatIsLostWithItsWriterIsReadFromItsCopy`.
