# Copies never moved off an appliance that was too slow to stay in sync

Found by an independent model tester (`slow_appliance_keeps_copies.py`).

## Symptom

The group had one copy for minutes, beside an idle appliance.

## Cause

Only in-sync copies could move, and only a dead appliance's were replaced.

## Fix

The primary reports a backup that has been slow and outside the set for 60 s, not counting the time in which its transfer gained
or waited for its turn. The coordinator replaces it if another appliance is available.

## Test

The scenario `unfit_appliance`.

## Cost

If every appliance is too slow, a copy can move once a minute. The balancer may later try the slow appliance again.
