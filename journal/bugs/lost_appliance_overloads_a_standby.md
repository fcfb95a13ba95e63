# After the loss of an appliance at 80% of the limit, the lag did not return to normal

Found by `bench/run loss-at-high-load`.

## Symptom

The lag rose to 10 s. It was normal again after 96 and 108 s in two runs, and not within 160 s in three.

## Causes

A trace of each appliance's received bytes showed three. The survivors have room for 8 copies each, and not for 9.

1. One survivor was the standby of two of the lost copies. With one stream per pair of eight appliances, no choice of one standby per stream avoids that for every loss: it would be a symmetric, idempotent Latin square of even order.
2. After a relief had evened that out, the backlog shrank slowly, so a second relief moved a copy from an appliance with 8 to another with 8.
3. The third relief preferred a further appliance with 8 to the relieved one with 7.

## Fix

1. A busy stream can have [another standby for the loss of one member](../../docs/internals/placement.md#standbys-and-replacements). The balancer also counts the writes that active standbys receive.
2. A shrinking backlog moves a copy only to an appliance with much less traffic, or to one that has recently committed that much more.
3. Receivers with much less traffic come first.

## What failed

- Choosing another replacement after the 30 s. The overloaded standby keeps its writes until that is complete, and its suffix, which had made the rebuild 2 MB instead of 38 MB, is wasted.
  In `tidemark-trimming-bench`, that with fixes 2 and 3 still left a lag of 16 to 25 s after 150 s, against 21 to 27 s, in four seeds. The choice may not have applied in those runs, since the rates were close to its threshold.
- Changing an active standby was not built. Its suffix is the second copy of the writes since the loss.

## Tests

`OverridesGiveEachSurvivorOneOfSevenCopies`, `StandbyOverrideTest`, `ShrinkingBacklogMovesCopiesOnlyToAppliancesThatHaveShownRoom`, `BusiestApplianceReturnsACopyToARelievedOneBeforeItOverloadsAThird`.

## Cost

One optional field of a stream's specification, which release 0.6.0 ignores. A new coordinator knows no appliance's peak, so until then it moves no copy for a backlog that shrinks. A relief begins 0.25 s later.

## Result

Three alternating runs on 32 otherwise idle cores, each with both scenarios at once:

| Scenario | Seconds until the lag was normal: before; after | Highest lag, s: before; after |
|---|---|---|
| `loss-at-high-load` | Not within 160, three times; 0, 0, 0 | 30, 15, 19; 0.6, 0.7, 1.0 |
| `stall-at-high-load`, from the end of the stall | Not within 160, 30, 32; 0, 0, 0 | 27, 7.8, 7.9; 3.3, 1.7, 1.9 |

The first earlier run lost much CPU time to its host. No relief happened afterwards, so the gain is that of fix 1. The overrides need measured rates, which a new group has after about 15 s.
