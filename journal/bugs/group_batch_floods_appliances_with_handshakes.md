# A batch of groups flooded the appliances with TLS handshakes

## Symptom

`failover --all` of 1,000 groups took 61 to 96 s on a busy machine, although a coordinator's part took 0.6 s in the group that was examined.
OpenSSL had 28% of the recovery appliances' samples.

## Cause

Each request searched for a ready appliance twice, and tried one more every 100 ms. The attempts that lost were cancelled with their connections,
and the winner's was not returned to the pool. Once an appliance needed 100 ms to answer, every request made handshakes with all of them.

## Fix

The requests of one client share a search for 1 s, and return their connection to the pool.

## Test

`bench/run idle-groups` measures it. `test_many_groups.py` checks the result of a batch, but not its speed.
