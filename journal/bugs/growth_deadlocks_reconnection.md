# A growth could deadlock the NBD driver

Found by an independent model tester (`growth_deadlocks_reconnection.py`).

## Symptom

On Linux 6.12, a growth during an outage of a synchronous group, and a restart of the splitter, stopped every device until a
reboot.

## Cause

The driver waits for pending requests while it holds the netlink lock, without which no device gets a new socket.

## Fix

The supervisor resizes only if the size differs, and reads and writes each are idle or have just completed a request. That leaves
a window: a request must stall within milliseconds of the check, and the splitter end before it completes. A proxy between the
kernel and the splitter during the resize would only move that window to the supervisor's own end, so it was not built.

## Test

The tester's script, which needs a kernel that the guest image lacks. `test_attach.py` covers the growth itself.

## Cost

A growth shows only once stalled requests have completed.
