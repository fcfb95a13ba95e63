# Resync holds beyond 16 were deleted, also under a lock

Found by a model tester, from reading.

## Symptom

A locked group lost `before-resync` bookmarks after 17 power losses. By the code, one power loss of many hosts had the same effect.

## Cause

The limit of 16 was for the whole group, and ignored the lock.

## Fix

The limit applies per host, and not under a lock. A total of 96 limited and 96 indefinite holds remains, because no command creates them that could be refused.

## Test

`test_lock_keeps_more_than_16_resync_holds`, and `HoldPlanTest`.

## Cost

More pins, and the blocks that they keep. Above the total, a hold still ends early, first one of the host with the most.
