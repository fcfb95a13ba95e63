# The router drops the base revision of a takeover

Found by a model tester.

## Symptom

A delayed takeover with an outdated `Tidemark-Base-Revision` resumed production beside a later failover.

## Cause

The router removed the revision from every takeover of a paired group, although both directions at one site share an etcd.

## Fix

A takeover keeps its revision.

A command of the passive direction lost it too, because the documented revision belongs to the other site's etcd. A delayed deletion could so follow a later hold.
Such a command now commits a barrier in the active direction first, at the caller's revision, and runs with a passive revision that was read before the barrier.

| Rejected option | Why |
|---|---|
| One number for both sites | Two revisions and an etcd identifier do not fit the 53 bits that JavaScript keeps. |
| A second field and header | Clients that follow the earlier manual would stay unprotected. |
| Always answering `conflict` | Those clients would retry without end. |

A command with `--direction` is the remedy for a silent active direction, so it cannot require that barrier. `bookmark hold` tries it for 3 s.

**Open:** a hold while the active direction is silent, or with the header alone. The deletion's revision then says nothing about the hold. The command line is not affected, because it reads the passive revision itself.
The passive direction could flag such a hold until a barrier has followed it. That was not built. `test_delayed_deletion_keeps_a_hold_from_an_outage_of_the_active_direction` is the expected failure.

## Test

`test_takeover_with_an_outdated_revision_changes_nothing` and `test_delayed_deletion_keeps_a_later_hold_of_the_passive_direction`.

## Cost

One commit at the other site per command of the passive direction.
