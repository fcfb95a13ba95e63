# Appliances never learned of added etcd members

Found by an independent model tester (`added_etcd_members_not_discovered.py`).

## Symptom

After a site had grown from one member to three, the loss of the first machine prevented a failover.

## Cause

`etcd_endpoints` was read once.

## Fix

The store reads etcd's member list every 3 s, and uses those addresses beside the configured ones. It does not if no configured
address is a member's own, because the configuration then names proxies.

## Test

`test_appliance_uses_an_etcd_member_that_joins_later`.

## Cost

One etcd request per appliance every 3 s.
