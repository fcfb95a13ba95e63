# A power loss that took no remote write made TCP clients stale

Found by an independent model tester (`power_loss_refuses_new_tcp_clients.py`, `power_loss_refuses_synchronous_client.py`), who
was checking earlier fixes.

## Symptom

New TCP clients got `EPERM` although none had been running, or the group was synchronous.

## Cause

The fix for remote flushes counted every lost remote client of any time. It took a pending repair for synchronous mode, but an
idle volume has none.

## Fix

The state records when the volume was synced with no remote client connected: after the last one's end, and at a clean stop. The
mode itself excuses a power loss.

## Test

`test_lost_clients.py`.

## Cost

One sync when a volume's last remote connection ends.
