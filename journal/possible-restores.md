# What `site recover` assumes about the disks

## Problem

A recovery site that is restored whole equals the site at the time of the backup. Two bugs followed whenever no surviving node knew better: a
[synchronous failover had one host's new writes without another's lost ones](bugs/unstored_writes_hide_restore_loss.md), and
[a lost failover's clients were forgotten](bugs/site_recover_forgets_unversioned_clients.md). Both had been judged unfixable, because the same state follows a loss of etcd alone.

That overlooked two inputs. The operator runs `site recover`, and a restore ends every appliance's process.

## Options

These were compared by reading, and only the last two were built.

| Option | Result |
|---|---|
| Always assume a restore | After a loss of etcd and of the source site, a failover would omit acknowledged writes for no reason. So would one after a repeated command. |
| Refuse the failover until every host has reported | It needs another option to override, in the middle of a disaster. |
| Assume one only if etcd still has the group | It misses restored disks with an empty etcd, which the manual recommends over a snapshot. |
| With an empty etcd, assume one only if the source coordinator is new | Built first. That coordinator's record trails by a report, and a model tester got an inconsistent cut in 2 of 2 runs by killing the host and the site right after a write. |
| **Assume one unless a process has outlived the loss, or no write can have followed** | See below. |

The sequencer's last grant would reveal that unreported write. But under load some write is always in flight when the site stops, so it would rule out a restore only for an idle group.

## The choice

| At `site recover` | Synchronous writes after the latest point | Clients without `generation` |
|---|---|---|
| An appliance has run since before the loss of etcd, or before the last recovery | Served | Unchanged |
| None has, and etcd has the group or the source site has been reachable | Omitted until a new point | Need a confirmation |
| None has, and neither holds | Omitted until a new point, once the source site has reported | Need a confirmation |

Without the source site no write can follow a lost one, so the last row then omits nothing. A group with one host needs no rule for its writes, because that host flags its own loss.

## Limits and costs

- After a loss of etcd alone with a restart of every appliance, a failover omits the synchronous writes since a host went down, with a warning, until that host has returned.
- In the last row, a returning host can write before its source coordinator's first report, for about a second. If that site is lost again within that time, the possible loss is not recorded.
- A group that is failed over in the backup serves before any command, so its clients can reconnect. That stays a known issue.
- A needless `site recover` on a healthy site looks like a restore. Its confirmation says so.
- Open: appliances that start on restored disks and a restored etcd, which is then emptied, count as having outlived the loss. Counting only an earlier recovery would be sound, but every loss of etcd would
  then cost confirmations and omitted writes. The evidence should be a new point of the group since the process began. That was not built.

## A wrong guess

The loss was first recorded just above the latest point. A model tester suspended a host before the backup. It resumed within its range, so the latest point reached the other host's end in the backup, and passed
that record in 5 of 10 runs. The loss is now recorded above each stream's own end.
