# `bandwidth_limit` delayed a synchronous host's start

**Symptom.** After a power loss, clients waited about 30 s for 512 MiB of marked regions at 64 KiB/s.

**Cause.** The relay paced the repair's hashes like those of a resync, although all reads and writes wait for the repair.

**Fix.** The listings and hashes of a volume that awaits its repair are neither paced nor charged. They are 0.4% of the compared data. The blocks that differ are still paced.

**Rejected.** Charging them without pacing moves the same delay to the repair's first read.

**Test.** `test_synchronous_repair_is_exempt_from_the_bandwidth_limit`.
