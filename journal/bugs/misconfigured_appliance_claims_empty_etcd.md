# One misconfigured appliance locks a site out of its own etcd

Found by an independent model tester (`misconfigured_appliance_claims_empty_etcd.py`).

## Symptom

After one start of a recovery appliance on a new source etcd, every source appliance refused that etcd.

## Cause

A regression of `empty_recovery_etcd_deletes_salvage_data.md`: the first registration decided the site.

## Fix

The keys of groups decide the site. A store without groups is refused only if the other site has at least two more appliances in
it.

## Test

`test_appliance_identity.py`, `DataRetentionTest.EtcdOfTheSourceSiteIsRefused`.

## Cost

A misconfigured appliance can join an etcd that has no group and few appliances. Others ignore it, and `appliance remove` removes its record.
