# The passive direction's archive kept every write

**Found by** a model tester, without any fault. Release 0.6.0 has it too.

**Symptom.** With standby hosts and a `retention` of 10 s, the passive direction's directory grew by every write: 99 MiB after 100 s at 1 MiB/s.

**Cause.** That direction uploads its standby hosts' writes as a log, but has no new point. Only snapshot points moved the floor.

**Fix.** Its streams [supersede](../archive-log-expiry.md) that log with snapshots of their own.

**Remaining.** A silent host also stops the floor. The health is then `critical`, and the other hosts' writes are restorable points.

**Test.** `test_writes_of_standby_hosts_expire`.
