# An unmounted disk made a block's loss permanent during its second rebuild

**Symptom.** The only member had a corrupt block, and the disk of the other holder was not mounted. The block was given up
without `copy declare-lost`.

**Cause.** The empty directory was rebuilt up to the corrupt batch. After trimming it was rebuilt again, and kept the first attempt
as its previous copy. That answered that it lacked the record, although it had never been current. It showed when images became child
streams, which trim within seconds; any stream could reach it.

**Fix.** A previous copy that has never been current answers that it is unavailable, as an open one does.

**Test.** `ChildDamageTest.CorruptBlockWaitsForADiskThatIsNotMounted` in `recovery_test`.
