# Many spilling streams overflowed the buffer

**Symptom.** A host with 16 streams and a buffer of 8 MiB had a gap during a link cut, although its spill was nearly empty.

**Cause.** Each stream keeps an open, a loaded and a sent batch in memory, of 1/32 of the buffer each.

**Fix.** A backlogged stream's batches are limited to its share of 1/16 of the buffer.

**Test.** `test_spilling.py::test_many_streams_of_one_host_share_a_small_buffer`.
