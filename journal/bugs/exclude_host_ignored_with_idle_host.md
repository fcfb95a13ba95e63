# `failover --exclude-host` after a plain failover served old data

Found by an independent model tester (`exclude_host_ignored_with_idle_host.py`, `exclude_host_ignored_after_failback.py`,
`exclude_host_after_failover_keeps_old_data.py`, `exclude_host_drops_sync_writes.py`,
`hold_limit_makes_exclusion_serve_old_data.py`).

## Symptom

The second command exited with 0 and no warning. It kept the old data, or took back synchronous writes that the first one had
served.

## Cause

It chose among at most four bookmarks, which were the newest points of hosts with writes, and only if it excluded a served
host. It then used that point without the sessions' ends.

## Fix

The first failover pins its cut and the newer points. A later one searches production's history for the newest point without
the excluded hosts, computes that point's final cut, and serves each stream up to the higher of the two cuts. A failover
counts as finished only if there is no such cut, or a client has written; then it warns.

A failover by 0.3.0 or with `--at` leaves no such record, and a restored etcd can lose it. Nothing then shows whether a newer cut would take
back a write, so the command keeps the data and warns likewise (`exclusion_after_upgrade_from_0_3_0_keeps_old_data`).

## Rejected

A bookmark for every host. One link cut would make 40 bookmarks that are milliseconds apart.

At first, a group that 0.4.0 had failed over began a new generation at each repetition of the exclusion
(`repeated_exclusion_after_upgrade_changes_generation.py`), because its served cut is not recorded. There, a command must exclude
a served host to change anything.

## Test

`test_later_exclusion.py`, and
`test_synchronous_floor.py::test_exclusion_takes_back_no_write_when_another_host_was_resyncing`.

## Cost

Up to two pins per host until the failback. They cover each host's newest point, and the exclusion of the hosts in the order
in which they stopped.
