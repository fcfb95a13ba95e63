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

## Test

`test_volume_isolation.py`.

## Cost

A cached read takes one more turn of the event loop. The process cannot exit while its storage hangs, and the hung volume's group does not detach.
