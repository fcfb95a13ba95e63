# The review of the tests that changed for 0.4.0

## Problem

A test that is changed after it fails may only have been fitted to the product. So each change between 0.3.0 and `a410f7f` was
compared with what it replaced, in a review that had no part in writing it. The verdicts come from reading, except where seeds are named.

## Weaker than their reason required

| Change | Finding | Result |
|---|---|---|
| `e3b29cc`: an excluded host's unacknowledged writes pass into the history after a failback | Such a write could appear until a write to the *same cell* was acknowledged. The fence covers the whole volume. | A read now fails if it first finds one after another read that followed the volume's first acknowledgement. 300 seeds of `reconnecting_clients` pass. Images are still checked one by one. |
| `ae0cd55`: `slow_disk` limits the disk to a third of its load instead of half | A slower disk is easier to detect, so the marginal case no longer tested the bound on the backlog. | Each seed draws one of the two. Only a third requires a removal. Seeds 100 to 140 pass. |
| `History::record_crash` lets a crash hide no earlier value, because of the synchronous repair | That is right in synchronous mode, but it applied to every group that had ever changed its mode. | It now depends on the mode in the host's state files. |
| Fairness between groups: 500 ± 75 instead of ± 50 | It was loosened because the product measured 449. | The limit is ± 50 again. |

## Looser, for a valid reason

| Change | Why the old expectation was wrong |
|---|---|
| `66a8764`: a replaced disk that equals the end of its stream may be replicated | It is equal to a named point, and replicating it changes no block. Any earlier content still fails. |
| `500a4ff`: a disk that is replaced during a failback is checked per cell | It cannot be told from a half-copied one. The model accepts any version of the failed-over history, where the product accepts two cuts; a client has overwritten the others. |
| `500a4ff`: the preservation check waits for a deferred hold | The requirements are fixed before the wait. |
| `ce2a862`, `79755a6`: a write that is acknowledged after its volume's removal began is not synchronous | The volume is unprotected by then. |
| `97bbf1f`: a partly rolled back, excluded volume is accepted by the scenario | The product refuses it on purpose. Its content was not checked before either, which hid a finished volume beside a refused one. |
| `22ee6ed`: a failover's history starts at the served generation | The undo point has a generation of its own. |
| The `old_volume` workflow waits for the refusal | A changed modification time now causes a comparison. |
| The rolling upgrade leaves synchronous mode, and awaits health only at its end | The protocol versions refuse each other. Writes after each step and the data are still required. |
| A full primary lowers the credit instead of rejecting; a rebuild yields only on a shared link; grant requests overlap | The mechanisms were replaced. The new tests bound memory, commit latency and the request count. |

## As strict as before

- Scenarios: `old_volume` writes until the content differs; `lost_blocks` deletes the bookmarks of `verify`. `returning_appliance`
  lowered only the bound that shows that it ran, and kept its limits on time and bytes.
- Tests: `FailedOverStreamDoesNotCoverItsLostPoints`, `ReplacedLeaderAnswersNoReadAndFlagsItsStatus`, `DeletesLargePinInBoundedSteps`,
  `VolumeWithoutLastWriteOfEarlierCrash`, the two tests of a joining backup, `BlockedWritesMoveToJobsForAWhile`, and the failback test,
  which now compares whole volumes. `trim_plan_test` and `local_volume_test` have new exact values, and the test of a small journal turns thinning off.
- `79d16ee` and `a3a48e9` [had been reviewed](missed-faults.md#two-earlier-changes-of-tests), and both corrections are in the code.

Not compared line by line: fixtures that only gained a field or moved, and unit tests of the replaced storage format and of deleted classes.
