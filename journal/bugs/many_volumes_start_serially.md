# A host with thousands of volumes started slowly

Found in a model tester's run with 2,700 volumes.

**Symptom.** No volume was served until all were open. After a crash, the points stayed provisional for a minute although the volumes held 11 MB.

**Cause.** A start waited for each volume's 20 or so jobs, with their syncs, before it opened the next. The background comparison took two round trips for one volume at a time.

**Fix.** Up to 32 volumes are opened at once. Only the lock on each file keeps the order of the configuration, which decides between two paths of one file.
Volumes that together fit into one slice are compared at once, so the bound on the reads is unchanged.

| | Before | After |
|---|---|---|
| 2,700 volumes in memory, 3 cores of a busy machine: start after a crash | 8.4 and 10.8 s | 2.8 s |
| From its first point to the health `ok`, at a round trip of 40 ms | 59.5 s | 2.3 s |
| Simulated: 256 volumes with jobs of 10 ms, start | 54.5 s | 7.6 s |
| Their comparison at a round trip of 600 ms | 432 s | 20 s |

Each figure is one run. The limit of 20,000 descriptors on that machine did not allow 4,096 volumes, which take 5 each. Most of the remaining start is the three serial jobs per volume.

**Test.** The scenario `large_host`, which fails without either change.
