# One hung, failed or held volume blocked its whole host

Found by an independent model tester (`hung_volume_blocks_start.py`, `hung_device_read_stalls_host.py`, `reload_stalls_on_hung_volume.py`,
`hung_volume_holds_other_volumes.py`, `failed_disk_blocks_mode_change.py`, `locked_volume_stops_splitter.py`).

## Symptom

The host's other volumes were not served, or their writes waited, in a read, at the start, at a reload, after a cancelled failover, and in a change of
mode. A held volume ended the splitter.

## Cause

Volumes were opened one after the other. A cached read and the loading of the configuration ran on the event loop. Each change of the group's record
waited for every state file.

## Fix

Each volume is opened in its own task, and a held one is an open error. The read is an inline job, and the loading touches no volume. A record that only permits writes takes effect once
one state file has it, except that a restore needs those of its volumes. At a stop, each group's volumes are stopped without waiting for other groups.

Each step of a stop that waits for storage now has a timeout. A write that hangs is never acknowledged, so it does not prevent the detachment, and a
late checkpoint or clean stop only leaves the volume as a crash does. A timer ends the process if its threads cannot be joined.

The group still does not detach if a *state file* hangs. The next start could find only that volume, and without an appliance it would acknowledge writes
while an appliance covers for the host. A prototype that detached once any state file had the record did exactly that.

No other place for the record is sound. The hung file is the same after such a stop as after a crash. After a crash, a start with only that file and without an appliance must acknowledge writes, and after a detachment it must not.
A record in the data directory separates the two only until that directory is lost or old, which would then make points wrong. Requiring two state files at a start is sound, but covers only one hung file, and makes a host with a missing volume wait for an appliance.

## Test

`test_volume_isolation.py` and `test_hung_volume.py`. The hung state file is an expected failure.

## Cost

A cached read takes one more turn of the event loop. A disk that needs over 25 s to sync at a stop is compared at the next start.
