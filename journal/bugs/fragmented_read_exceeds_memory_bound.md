# 64 MiB of reads took over 6 GiB

**Found by** a model tester, who wrote every second byte of 2 MiB by itself and read that range from 32 clients.

**Cause.** A read resolved its whole range into pieces first, at about 200 bytes each, and the memory budget counts only the payload.

**Fix.** `ImageReader::read` proceeds in windows. One with over 16,384 pieces is abandoned and divided by four, and a sparse one doubles the next.

**Test.** `test_reads_of_tiny_records_stay_within_the_memory_bound`.

**Cost.** A fragmented read repeats a bounded index scan for each division. Other reads are one window, as before.
