# One resolver for both directions

## Problem

The router preferred the active direction, and had a rule for each combination of answers. A model tester showed two wrong rollbacks: a name changed its meaning with a switchover, and a time was rounded down past a whole period of production.

## Decision

Points increase across a switchover, so "the highest point wins" does not depend on the active direction. `select_direction_history` has that rule, and fails if a direction without an answer could have a higher point.

| Option | Outcome |
|---|---|
| Always ask both directions | Rejected from reading: a direction waits 2 s for a time after its latest point, which every recent time is for the passive one. An answer in the newest pair epoch is final instead, so a group that has never switched sends no second query. |
| Refuse `bookmark create` while the other direction is down | Rejected: it forbids bookmarks during a disaster, and leaves existing duplicates. |
| Use an old bookmark with a warning while the other direction is down | Rejected: `failover --at NAME` would still serve the wrong point. |
| Refuse every such bookmark | Too strict. After a switchover without the other site, all bookmarks are of an earlier epoch, and the new direction has no point that could hide them. `awaits_first_point` exempts that state. |
| Pass the resolved point to the active direction instead of the WHEN | Rejected: the checks of imported and lost histories need the bookmark's name. |
| Carry the nearest points in a typed error | Not done. An `Error` is a code and a message in every protocol, so the existing parser stays. A message that it cannot parse now causes a refusal. |

## Limits

`awaits_first_point` ends when the restore of the passive hosts begins, which needs all of them. Until then, a name can still resolve to the older bookmark if a duplicate was created in one outage and the active journal is down in a second one.
