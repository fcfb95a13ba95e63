# An automatic hold permanently excluded a host that only had a backlog

Found by a model tester.

## Symptom

The last point before a power loss was offered for all hosts, but its `before-resync` bookmark lacked one. After trimming, `rollback` could not use it.

## Cause

A hold was planned once, from the coverage at that moment.

## Fix

`add_covering_hosts_to_holds` adds each host that has covered the point since, to the holds of every cause. The trimmer calls it before it passes a held point.

## Test

`test_hold_includes_a_host_whose_backlog_arrives_later`.

## Cost

The hold also keeps those hosts' blocks. It stays partial if the host never covers the point, or does so only after trimming has passed it; that point was then never offered for all hosts.
