# Copies never moved off an appliance that was too slow to stay in sync

Found by an independent model tester (`slow_appliance_keeps_copies.py`).

## Symptom

The group had one copy for minutes, beside an idle appliance.

## Cause

Only in-sync copies could move, and only a dead appliance's were replaced.

## Fix

The primary reports a backup that has been slow and outside the set for 60 s, not counting the time in which its transfer gained
or waited for its turn. The coordinator replaces it if another appliance is available. For 30 minutes the balancer
then gives that appliance no work; at first, it moved the copy back a second after its replacement was in sync.

Seeds of `unfit_appliance` showed two more paths. A backup that only another primary had found slow was never replaced, so a losing
transfer now confirms that verdict. And a disk so slow that it counted as failed got a copy back, so it gets the same 30 minutes.

## Test

The scenario `unfit_appliance`.

## Cost

If every appliance is too slow, a copy can move once a minute.

## A shortage of CPU

Benchmarks had shown an appliance that was short of CPU and kept its copies. That has no test, because SIGSTOP and SIGCONT did not
reproduce it. In 14 runs of 25 s with one stream, the primary or the backup ran for a nominal 0.2 to 10 ms after each stop of 20 to
400 ms. It left the in-sync set in 9 runs, and kept up in 5, with at most 2.3 s of sampled lag. No healthy copy was removed. In two
runs the host's buffer of 32 MiB overflowed before the takeover. A throttled coordinator kept that role, with at most 1.3 s of lag.
In two more runs, one of three appliances was limited to one core and to 6% or 10% of the time before 4,000 to 5,000 writes/s began. It
lost both of its roles within 4 s, at a lag of 3.3 s or less, because the delay of its event loop is part of its write latency.
If [every appliance is limited](overload_removes_healthy_copies.md), healthy copies were removed too.
