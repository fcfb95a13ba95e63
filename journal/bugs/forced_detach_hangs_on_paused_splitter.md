# A forced detach hung, or blocked later rollbacks

Found by an independent model tester (`forced_detach_hangs_on_paused_splitter.py`, `forced_detach_blocks_rollback.py`).

## Symptom

`detach --force` waited for a paused splitter. After one with the splitter down, every rollback named the supervisor as a lost
client.

## Cause

The driver's disconnection needs a lock that a blocked send holds. The splitter never learned of the detach.

## Fix

The supervisor keeps a copy of the socket, also in systemd's descriptor store, and shuts it down first. Afterwards it connects
once with the device's attachment and detaches. The splitter records attachments separately.

A device whose supervisor was stopped, and not restarted, has no copy until its next reconnection. Every other way to end the
driver's send needs the same lock, and a send timeout would break connections under ordinary backpressure. So a forced detach then
returns an error that names the remedy, once no detach has ended for 45 s, and completes when the splitter continues or ends.

## Test

`test_device_guards.py`; `supervisor_test.cpp`: `ForcedDetachReturnsWhileTheDriverIsBlockedAndCompletesLater`.

## Cost

One descriptor per device.
