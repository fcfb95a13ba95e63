# The clients were lost or replaced with the disk

Found by an independent model tester (`returned_disk_accepts_client_of_old_disk.py`, `lost_disk_forgets_stale_client.py`).

## Symptom

A client that had cached an old disk wrote to the current one when that was put back. A client of a lost disk wrote over the
failback onto its replacement.

## Cause

The clients and the generation were only in the state file, which by default is beside the volume.

## Fix

`runtime_directory` has a copy, with an identifier of the process that stored it. A state file without that identifier takes the
copy's clients and begins a generation, unless a synchronous repair restores the content first. A restore onto a disk whose state
has never had a client assumes a remote one.

That copy ends with the boot, as local clients do. For remote clients, `data_directory` has the identifier of the last process that
served one. It is durable before the handshake ends, and applies when there is no copy. One stale address makes all stale, so it
needs no list. A record at the appliances was the earlier plan, but an old disk is served longest when they are unreachable.

If `data_directory` is replaced together with the disk, as with a snapshot of the whole machine, nothing that the returning host can
read without an appliance differs from a plain reboot. Refusing then would refuse every remote client after every reboot.
The appliances know no more if the snapshot never reached one, and the client sends the same handshake in both cases, also with `generation`, which
the snapshot shares. A snapshot that does reach an appliance is
[recorded there](../ending-clients.md#snapshots-of-a-whole-host). So the first process after a boot now delays a protected volume's remote clients until it has
read that record and stored its own. They wait while no source appliance or etcd answers, as writes already do after a clean stop. A restart of the splitter ends the wait,
so a lost source site cannot keep them out for good. That restart, and a snapshot that resumes from memory, remain undetected.

## Test

`test_lost_clients.py`, and `test_snapshot_of_the_host_serves_no_remote_client_before_an_appliance_has_recorded_it`.

## Cost

One page of memory per volume. One synced file when a volume gets its first remote client, and when it loses its last.
