# An idle device did not notice the end of its export

Found by an independent model tester (`idle_device_stays_connected_after_restore.py`).

## Symptom

`device list` showed `connected`, and `attach` succeeded, for a closed image.

## Cause

The proxy sent heartbeats only while requests were pending, and ignored their errors.

## Fix

It also sends them while idle, and reconnects after an error.

## Test

`test_device_guards.py`.

## Cost

One request per second for each idle device at the recovery site.
