# A growth could deadlock the NBD driver

Found by an independent model tester (`growth_deadlocks_reconnection.py`).

## Symptom

On Linux 6.12, a growth during an outage of a synchronous group, and a restart of the splitter, stopped every device until a
reboot.

## Cause

The driver waits for pending requests while it holds the netlink lock, without which no device gets a new socket.

## Fix

The supervisor resizes only if the size differs, and reads and writes each are idle or have just completed a request. It samples them
only after a new socket's waiting requests have started, and does not queue the resize behind another command, which could delay it
without a limit.

## Why a window stays open

A request must stall within milliseconds of the check, and the splitter end before it completes. Only the kernel can close that:

1. Netlink is the only way to resize such a device; the driver refuses `NBD_SET_SIZE`.
2. Any user can submit a request between a check and the driver's freeze of the queue. Writes to the queue's sysfs attributes freeze
   it too, but only until they return. `FIFREEZE` holds back neither reads nor raw users.
3. That request completes only by a reply on its socket, or after a new socket, which needs the lock. So the end of whichever process
   has read it is a deadlock.

A proxy during the resize would move the window from the splitter's end to the supervisor's, and pause I/O twice for each growth. A
request timeout would end the deadlock, but by failing the device, also when the request is merely slow. Neither was built.

## Test

The tester's script. `test_attach.py` covers the growth itself. With `TIDEMARK_FULL_SCALE=1`, it also boots Linux 6.12, and has the open window as an expected failure.

## Cost

A growth shows only once stalled requests have completed.
