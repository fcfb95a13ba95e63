# The buffer overflowed while the spill space was 90% empty

**Symptom.** With a `spill_size` of 10 GiB, the second of three link cuts of 30 s caused an overflow with under 1 GB buffered.

**Cause.** Only unsent batches are spilled. A catch-up raises a stream's credit to as much as 256 MiB, the size of the default buffer.
In the next cut, or in the catch-up itself, batches in flight filled the buffer.

**Fix.** With spilling on and the buffer half full, a stream sends no more while the host's batches in flight take a quarter of the
buffer. Spilling batches in flight was rejected: the connection's send queue keeps their memory anyway.

**Tests.** `SpillingTest.UnansweredBatchesDoNotFillTheBuffer`, `SpillingTest.CatchUpLeavesBufferSpaceForNewWrites`, `test_spilling.py`.
