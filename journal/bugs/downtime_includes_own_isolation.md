# A coordinator counted its own isolation as a peer's downtime

Found by an independent model tester (`downtime_includes_own_isolation.py`).

## Symptom

After 33 s of isolation, it replaced the copies of an appliance that had paused for 12 s.

## Cause

The downtime began with the first failed ping, whatever the reason.

## Fix

For placement, it counts only from when the observer last lacked etcd, or every one of several peers.

## Test

The scenario `pause_after_isolation`.

## Cost

After an outage of etcd, the copies of a dead appliance are replaced up to 30 s later.
