# After `failback --host`, a point without that host was offered as a whole

## Symptom

The simulation found an inconsistent image within the first 300 seeds that drew `failback --host`. A failover had held the newest point of the hosts that outlived a lost one.
After the lost host was replaced and trimming passed that point, it opened with all volumes, although the lost host's were older.

## Cause

A pin names the hosts that it lacks, and the failback renames them. `OfferedPoints` kept each known stream with its old host name until the coordinator restarted, so the stream no
longer counted as excluded. For the same reason, `--exclude-host` with the new name excluded nothing.

## Fix

`set_streams` takes the host from every specification. The failback now also renames the other stored host names that outlast a failover: those of archived pins, and `NewerPoints.omitted_hosts`.

## Test

`OfferedPointsTest.PinStillLacksAReplacedHost`, and the simulation's workflow `failover`.
