# The router drops the base revision of a takeover

Found by a model tester.

## Symptom

A delayed takeover with an outdated `Tidemark-Base-Revision` resumed production beside a later failover.

## Cause

The router removed the revision from every takeover of a paired group, although both directions at one site share an etcd.

## Fix

A takeover keeps its revision.

**Open:** a request for a bookmark or salvage image of the passive direction still loses it, because the documented revision belongs to the other site's etcd. A fix needs a revision that covers both sites.

## Test

`test_takeover_with_an_outdated_revision_changes_nothing`; for the open case, `test_delayed_deletion_keeps_a_later_hold_of_the_passive_direction`.

## Cost

None.
