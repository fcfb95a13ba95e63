# A relative time moves while its command waits

Found by a model tester.

## Symptom

`rollback --all --at "10s ago" --yes` restored the groups beyond the first 96 to moments up to 18 s later, with the damage, and exited with 0. One group drifted by the length of an election.

## Cause

Every attempt carried the relative text, and the coordinator counted back from its arrival.

## Fix

The time is made absolute once (`control/admin/relative_time.h`). The command line reads the recovery site's clock from `GET /v1/session`, and subtracts the time that it has waited for the answer. For API callers, the first appliance of the
target site does it, before it waits for a coordinator; `POST /v1/failovers` does it once for all groups.

Adding the waiting time to the age at each attempt needs no clock, but gives each group another moment, and misses the time that a request spends in the socket of a suspended appliance.
`/v1/revision` was not used, because it waits for etcd. An appliance of 0.6.0 reports no time, and then still gets the relative text.

## Test

`test_relative_time_does_not_move_while_the_coordinator_is_suspended`, `test_every_group_of_a_batch_gets_the_same_moment`.

## Cost

One more request for a command with a relative time. Events and errors name the absolute time.
