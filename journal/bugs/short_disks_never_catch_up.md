# Nearly full recovery disks never catch up

Found by a full-size run with the largest journal that the manual allows.

## Symptom

After a burst, the lag grew by 0.8 s per second. The disks were saturated by compaction.

## Cause

The room for the backlog of trimming was withheld from garbage, so compaction copied nearly full files, and trimming waited for it.

## Fix

Garbage and backlog share that room. [short-disks.md](../short-disks.md) has the options and the costs.

## Test

`catch_up_on_short_disks`, in simulated time. Before the fix, its lag was 35 s at the end and rising. Now it is normal when the burst ends.
