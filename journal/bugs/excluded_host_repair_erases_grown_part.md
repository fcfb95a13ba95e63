# The repair of an excluded host erased the added part of its volume

Found by an independent model tester (`excluded_host_repair_erases_grown_part.py`).

**Symptom.** A synchronous volume grows over data, and its splitter is killed during the copy of that part. After `failover --exclude-host`, a
failback and the splitter's start, the blocks that had not been copied were zeros in production.

**Cause.** The repair leaves out unreplicated content until a later coverage range proves that its resync has ended. The failover's undo
generation also begins a range in the excluded stream.

**Fix.** Only a range of a generation in which a splitter wrote the stream counts.

**Test.** `test_repair_scope.py::test_excluded_host_keeps_the_added_part_that_was_not_copied`.
