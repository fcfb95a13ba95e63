# What `site recover` assumes about the disks

## Problem

A recovery site that is restored whole equals the site at the time of the backup. Two bugs followed whenever no surviving node knew better: a
[synchronous failover had one host's new writes without another's lost ones](bugs/unstored_writes_hide_restore_loss.md), and
[a lost failover's clients were forgotten](bugs/site_recover_forgets_unversioned_clients.md). Both had been judged unfixable, because the same state follows a loss of etcd alone.

That overlooked two inputs. The operator runs `site recover`, and a restore ends every appliance's process.

## Options

These were compared by reading, and only those that say so, and the last, were built.

| Option | Result |
|---|---|
| Always assume a restore | After a loss of etcd and of the source site, a failover would omit acknowledged writes for no reason. So would one after a repeated command. |
| Refuse the failover until every host has reported | It would refuse most failovers after a loss of etcd, in the middle of a disaster. |
| Assume one only if etcd still has the group | It misses restored disks with an empty etcd, which the manual recommends over a snapshot. |
| With an empty etcd, assume one only if the source coordinator is new | Built first. That coordinator's record trails by a report, and a model tester got an inconsistent cut in 2 of 2 runs by killing the host and the site right after a write. |
| Assume one unless a process has outlived the loss, or no write can have followed | Built second. It omitted acknowledged writes after a loss of etcd alone, which weakened P1. It also trusted a process that had started on restored disks, and missed writes before the source site's first report. |
| Block synchronous writes until every host has reconnected | One dead host would stop production. |
| Hold both cuts as bookmarks, and let `--at` choose | It needs no option, but offers a bookmark that may be inconsistent. |
| **Track each stream, and refuse the failover only if the two cases differ** | See below. |

The sequencer's last grant would reveal that unreported write. But under load some write is always in flight when the site stops, so it would rule out a restore only for an idle group.

## No evidence always suffices

Take two runs. In one, host1 writes A after the backup, host1 and the source appliances die before they store anything, and the disks are restored. In the other, host1 dies before A, and only etcd is lost.
host0 then writes B. Every surviving node has the same state in both. The first run must not serve B, which may depend on A, and the second must. Only the operator can tell them apart.

## The choice

A stream is *confirmed* once the source site has appended a GSN to the present disks, because the sender then flags any loss. A failover at `latest` is refused if all of these hold:

| Condition | Evidence |
|---|---|
| A stream is unconfirmed | No append through a process that has outlived etcd, and no GSN above `CopySet.recovered_gsn` |
| A write may follow the restore | The site has served before `site recover`, or some stream has a write above its `recovered_gsn` |
| Another stream has a synchronous write after the latest point | The summaries |
| No loss is known, which would already decide | `highest_lost_gsn` and the hosts' flags |

`recovered_gsn` is committed with the first view, before any append, so no report has to arrive in time. The refusal precedes the fence, and is repeated after it.
`--disks-not-restored` serves every write. `--at` serves the point, and keeps the later writes in a salvage image.

## Limits and costs

- A restored site under load whose source site is lost needs `--at`, where it used to choose that point itself. The appliances' backups may be from different times, so their ends need not be consistent.
- Only a primary's appends count. If it restarts after its host has died, the stream is unconfirmed although a backup has outlived etcd.
- A primary of 0.6.0 stores no `recovered_gsn`. Its restart's GSN then bounds the confirmation, and any write may be a later one. At first such a stream counted as confirmed, and a model tester got an inconsistent
  failover with one old appliance. `test_restore_with_a_previous_primary_needs_the_choice_of_a_cut` shows it. A `site recover` that 0.6.0 runs takes no precaution.
- A needless `site recover` on a healthy site looks like a restore, until the hosts' next watermarks.
- One confirmed stream rules out lost clients, because the source site then reports any failover that it knows. It misses one that ran during a link cut, if the restored etcd is also emptied. Assuming lost
  clients always would make them read-only after every loss of etcd.
- A group that is failed over in the backup serves before any command, so its clients can reconnect. That stays a known issue.
- The write path sets one flag per batch.

## A wrong guess

The loss was first recorded just above the latest point. A model tester suspended a host before the backup. It resumed within its range, so the latest point reached the other host's end in the backup, and passed
that record in 5 of 10 runs. Each stream is now compared with its own end.

An append at first counted only if its own appliance had noticed the loss of etcd. One that had not yet, under CPU starvation, left its stream unconfirmed, and
`test_recovery_of_etcd_alone_loses_no_synchronous_write` failed in CI. The command now also infers the loss from the catalogs that it restores.

As with the first guess, a new point since the process's start does not show that the disks are current.
