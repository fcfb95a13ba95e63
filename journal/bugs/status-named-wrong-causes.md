# The status named a wrong cause, or none

## Symptom

A node of another version was "down", which invited `copy declare-lost`. A slow etcd leader delayed synchronous writes without a reason.
The health stayed `ok` for up to 8 s after a fault. `group set-mode sync` on a paused group timed out, and took effect at the resume.

## Cause

Only the log had the refused handshake. The etcd heartbeat kept no duration. The mode change ignored the pause.

## Fix

The network layer remembers refused peers for 10 s. Three consecutive heartbeats of 150 ms or more are a reason in a group whose writes
wait for etcd. The mode change is refused. No probe can report a fault before it has timed out, so the status shows the age of its evidence.

## Test

`test_status_warnings.py`.
