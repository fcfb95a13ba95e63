# What `site recover` assumes about the disks

## Problem

A recovery site that is restored whole equals the site at the time of the backup. Two bugs followed whenever no surviving node knew better: a
[synchronous failover had one host's new writes without another's lost ones](bugs/unstored_writes_hide_restore_loss.md), and
[a lost failover's clients were forgotten](bugs/site_recover_forgets_unversioned_clients.md). Both had been judged unfixable, because the same state follows a loss of etcd alone.

That overlooked two inputs. The operator runs `site recover`, and a restore ends every appliance's process.

## Options

These were compared by reading, and only the last was built.

| Option | Result |
|---|---|
| Always assume a restore | After a loss of etcd and of the source site, a failover would omit acknowledged writes for no reason. So would one after a repeated command. |
| Refuse the failover until every host has reported | It needs another option to override, in the middle of a disaster. |
| Assume one only if etcd still has the group | It misses restored disks with an empty etcd, which the manual recommends over a snapshot. |
| Assume one only if the source coordinator is new | It misses writes that precede the command, since a site with its own etcd serves at once. |
| **The last two, unless a process has outlived the loss** | See below. |

## The choice

| At `site recover` | Synchronous writes after the latest point | Clients without `generation` |
|---|---|---|
| An appliance has run since before the loss of etcd, or before the last recovery | Served | Unchanged |
| None has, and etcd has the group | Omitted until a new point | Need a confirmation |
| None has, and etcd lacks the group | Omitted until a new point, once a source coordinator reports that is newer than the command | Need a confirmation |

Without the source site no write can follow a lost one, so the last row then omits nothing. A group with one host needs no rule for its writes, because that host flags its own loss.

## Limits and costs

- In the last row, a source coordinator that has run throughout is trusted. Its record lacks the writes of one report interval, 250 ms in a busy group. If the first write since the backup is
  among those, and its host stays down, the loss is unknown. The running nodes then have the state of `test_recovery_of_etcd_alone_loses_no_synchronous_write`, which requires the opposite result.
- A group that is failed over in the backup serves before any command, so its clients can reconnect. That stays a known issue.
- A needless `site recover` on a healthy site looks like a restore. Its confirmation says so.
