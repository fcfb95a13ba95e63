# An asynchronous `rollback --volume` left a longer gap than its scenario allows

**Found by** the simulation: `partial_rollback` seed 230, and later `partial_rollback_points` seed 1117, one of 1,200.

**Symptom.** The gap took 646 ms, and the bound was 620 ms. The hosts closed their ranges at 8.55 s and opened the next at 8.73 s, but the last point before the gap had the time 8.08 s. Every point was exact.

**Cause.** A range ends at its stream's last watermark, which in an idle group is up to an idle interval old: 500 ms, or 5 s on a large site.

**Fix.** A host obtains one more GSN before it closes the ranges that the rollback has kept open. It waits for that for at most 70 ms.

| Round trip | Gap before, 1,200 seeds | Gap now, 700 seeds |
|---|---|---|
| 2 ms | 68 to 435 ms | 51 to 89 ms |
| 40 ms | 167 to 652 ms | 124 to 188 ms |
| 200 ms | 752 to 1,014 ms | 649 ms |

Only the undisturbed seeds measure the gap: 61 before, and 39 now.

**Test.** `RangeOfAnIdleHostLastsUntilThePartialRollbackClosesIt`. The scenarios' bound is 300 ms lower.

**Cost.** One round trip to the sequencer per such rollback.
