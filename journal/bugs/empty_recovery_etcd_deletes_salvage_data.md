# An empty etcd, or the other site's, deletes stored data

Found by an independent model tester (`empty_recovery_etcd_deletes_salvage_data.py`, `other_sites_etcd_erases_copies.py`,
`source_appliance_joins_recovery_etcd.py`).

## Symptom

Ten seconds with an empty etcd deleted every overlay. With the source site's etcd, every stream counted as new and was erased. A
source appliance in the recovery site's etcd won its election and prevented a failover.

## Cause

A missing image record counted as a closed image, a missing copy set as a new stream, and nothing said which site an etcd belonged
to.

## Fix

Overlays are deleted only while etcd has their group and is as recent as the copy. A copy with a stored view never creates its
stream. Each process registers with its site, and an appliance neither loads nor writes an etcd of the other site.

## Rejected

Binding the directory to etcd's store id would refuse an empty etcd, so rebuilding a site would need a new command. Group ids are
random, so an empty etcd is harmless once a missing key deletes nothing.

## Test

`DataRetentionTest.EmptyEtcdDeletesNoOverlay` and `EtcdOfTheSourceSiteIsRefused`, `test_appliance_identity.py`, and the
simulation's `empty_etcd` fault.

## Cost

After an interrupted watch, an appliance reads all keys instead of one.

**Later.** Since 0.6.0, [child streams](../child-streams.md) replace overlays, and the first test is `EmptyEtcdDeletesNoImageWrites`.
