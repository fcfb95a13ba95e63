# `site recover` forgot the clients without a generation

Found by a model tester.

## Symptom

After a loss of etcd and a `failover --at`, in either order, a client wrote its old cache to the replaced content instead of getting `EPERM`.

## Cause

The lists `unversioned_clients/EXPORT` were only in etcd.

## Fix

Each appliance stores them in its site file, because they outlive their group. `site recover` merges the newest into etcd, and no list changes while its group is lost.
Assuming a lost client for every export was rejected: it would make every such client read-only after each recovery.
A crash of etcd and all appliances loses the clients of the last milliseconds.

## A restore of all disks

That loses the lists too. When the source site or the archive shows that a failover or its writes were lost, the coordinator now records an unknown stale client for each export of the group.
Only then does the site know that a list is missing. It costs one confirmation per volume for clients without `generation`.

Without either, [`site recover` records that client](../possible-restores.md) for each group that is not failed over, unless a process has outlived the loss of etcd and received a batch from the source site.

**Open, with no possible fix:** a group that is failed over in the backup. Compare two runs. In one, the site loses power at the moment of the backup. In the other, a client writes after the backup, and the site is restored.
The site starts from the same bytes in both, and the source site may be lost. An NBD client sends nothing about its earlier writes. The first run must admit it, since clients survive a power loss, so the second does too.

`site recover` could still change the URIs afterwards. But the clients have reconnected by then, and the same command after a restore of etcd alone must keep them. An archive shows the loss if it has a later write, and the group then stops serving.
`test_client_of_a_failover_that_a_restore_has_lost_is_stale` has the three cases, and this one is an expected failure.

## Test

`test_client_without_a_generation_stays_known_after_the_recovery`.

## Cost

One write of the site file per appliance whenever such a client attaches or detaches.
