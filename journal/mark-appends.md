# Storing the marks of scattered writes

## Problem

Uniform writes over 6 GiB reached 0.45 of nbdkit at depth 32. The first write of a turn started a sync by itself, and the others waited for that one and the
next. Each sync also copied and serialized the whole state, on a worker that does not preempt.

## Roofline

At depth 1, a write took 310 µs, 125 µs with the state file on tmpfs, and 70 µs when deferred. So the device's write and flush take 190 µs, and
the handoff 55. At depth 32, a write that waits for 1.5 syncs and its share of 14 µs of loop time per write takes about 0.6 ms: 53,000/s, or 0.75 of nbdkit.
With the state file on tmpfs, 0.5.0 reached 55 and 58 thousand against nbdkit's 72, so **the target of 0.8 needs a sync that costs nothing.** In the
benchmark, both copies' journals also flush the same device.

## Options

Thousand writes/s at depth 32, in three alternating runs. The first column replaces `fdatasync` by a sleep of 1 ms, on a machine with a load average of 85.
The second is the virtual disk of an idle guest, on which nbdkit reached 84, 68 and 61.

| | Sync of 1 ms | Virtual disk |
|---|---|---|
| 0.5.0 | 6.3, 7.3, 7.1 | Not run |
| One append per turn, without the state, on a foreground worker | 11.2, 15.9, 15.9 | 21, 21, 18 |
| **Two appends at a time** | 11.0, 18.3, 16.6 | 24, 25, 19 |
| Four | 12.0, 13.8, 19.7 | 24, 24, 18 |

That is 0.3 of nbdkit, so the target is missed. On the loaded machine's own disk, four appends gave 38, 23 and 40 against 44, 37 and 43 for 0.5.0, with three times the
thread switches. Two gave 25, 1.5 and 2.9 against 20, 8.3 and 0.8 while other programs used that disk. So a gain is shown only for a slow sync.

**The wrong guess** was that concurrent syncs overlap. This device serves them in sequence: one, two and four threads took 83, 209 and 321 µs per sync. Consecutive
appends also share a page, whose writebacks cannot overlap. Direct writes with `RWF_DSYNC` took 83, 155 and 286 µs, and were not built.

A larger budget of marked chunks would cover 6 GiB, but no really large volume.

## `defer_writes` is deleted, although it gained much

It reached 71, 72 and 35 thousand writes/s at depth 32, against nbdkit's 72, 71 and 66, and 12 thousand against 2.8 at depth 1. But it acknowledged writes that
the volume lacked, and had [lost some](bugs/deferred_writes.md). `a302b08` has it. Only the replay of its log remains.
