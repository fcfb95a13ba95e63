# A cut between two appliances stopped all points and the failover

Found by an independent model tester (`appliance_pair_cut_blocks_failover.py`).

## Symptom

The coordinator could not reach one primary, although a third appliance reached both.

## Cause

The election asked only whether the leader was reachable.

## Fix

Ping replies count the peers that an appliance reaches. A recovery coordinator yields to an appliance that has reached more for 5
s, and its copies report the cut. A backup that its primary cannot reach for 60 s is replaced.

That left the cuts after which no appliance reaches every primary, such as two pairs of four appliances. An appliance now pings an
unreachable peer through the others, and sends its requests to coordinators and primaries through one that reaches it. Moving the
primaries instead would not work for every cut, and would leave the exports of the other appliances without them. A route exists only after
a forwarded ping has succeeded, so a dead appliance is treated as before.

A second tester found two paths that this missed. The primary asked only directly about an earlier NBD connection, and so revoked it
(`forwarded_writers_revoke_each_other`). And commands failed if the client's first appliance reached no peer at all
(`isolated_appliance_fails_commands`); the client now tries another, which costs 8 to 16 s per command.

## Test

The scenario `appliance_pair_cut`, and `test_appliance_fitness.py`.

## Cost

Each appliance sends up to four more pings a second per dead peer. A path through two other appliances is not used.
