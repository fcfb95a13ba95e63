# `site recover` forgot the clients without a generation

Found by a model tester.

## Symptom

After a loss of etcd and a `failover --at`, in either order, a client wrote its old cache to the replaced content instead of getting `EPERM`.

## Cause

The lists `unversioned_clients/EXPORT` were only in etcd.

## Fix

Each appliance stores them in its site file, because they outlive their group. `site recover` merges the newest into etcd, and no list changes while its group is lost.
Assuming a lost client for every export was rejected: it would make every such client read-only after each recovery.
A restore of all disks still loses the clients since the backup, and a crash of etcd and all appliances those of the last milliseconds.

## Test

`test_client_without_a_generation_stays_known_after_the_recovery`.

## Cost

One write of the site file per appliance whenever such a client attaches or detaches.
