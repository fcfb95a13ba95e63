# Discarding content only with a record about it

**Problem.** Three losses had one form: a disk or a journal's head was discarded because of the group's state, from which the code inferred that the content was saved.

| Inference | Counterexample |
|---|---|
| The host has a `restore_id`, so its volumes are saved | [A failback skips joining streams](bugs/switchover_overwrites_joining_volume.md) |
| The journal has a point of this epoch, so it has the handed-over content | [A failover's first point is of this epoch too](bugs/failover_overwrites_newer_standby_disks.md) |
| The served generation has no write, so nobody has written | [A repeated failover starts another generation](bugs/takeover_discards_failed_over_writes.md) |

**Decision.** Each fact is stored by the step that knows it. The options below were judged by reading; none was built.

| Content | Chosen | Rejected |
|---|---|---|
| A demoted disk | `saved_restore_id` per volume, stored with the group record that the restore changes anyway | Refusing an unplanned switchover with a joining volume, which blocks a recovery. `StreamSpec.restore_generation`, which says nothing about a drain. |
| Handed-over disks | The coordinator withholds follow targets, per standby host | A flag in `FollowOrder`: hosts of 0.6.0 ignore it, and the consent would not outlast a coordinator. Refusing `failover --at`: the disks may be lost too. |
| Failed-over writes | A flag, set after the fence and before the revert records | Storing the first served generation: a summary has only the last record, which the revert replaces. |

The check for handed-over disks ignores `--exclude-host`. Otherwise a first failover with the exclusion would pass it, and a second one without would overwrite the excluded host's standby.

`newer_standby_hosts` is outside `PairState`, so that `standby remove` and `standby add` do not drop it. A failback does not clear it either, because the disks that it saves may be empty replacements.

`has_failed_over_writes` is cleared in one place, at the first failover after the hosts have served. The alternative was one line each in the failback, the switchover, the acceptance and the recovery of a lost specification.

**Check.** The scenario `outdated_failover` failed in 11 of 25 seeds without `newer_standby_hosts`, and in none of 100 with it.

**Not done.** The simulation does not lose a site during `volume add`; a system test does.
