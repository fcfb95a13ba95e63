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

## Changes after `a410f7f`

A further review, which had no part in these changes either, read each hunk that removed or replaced a line of a test.

| Change | Verdict |
|---|---|
| `fd8e839` deleted the comparison of AES-GCM with OpenSSL at every record size | Weaker. The test returned when `51f1e9b` reverted that record layer. |
| `4edaa9d` ran `delayed_space_report` without trimming after a seed failed | Weaker: it hid a product fault. `64ed1f9` fixed the product and restored the workload. |
| The simulation reads production as the volume plus its log of deferred writes | Valid, because that log is part of the write cache. The oracle shares the product's parser of the log, so a system test also kills a real splitter. |
| `88d632a`: a volume outside the group inherits unacknowledged writes across a failback | Looser, and valid: no restore fences such a volume. Those writes must still precede its next acknowledged one. |
| `4b6ac1d`: `concurrent_commands` accepts a refused volume | Looser, and valid: only the added volume, and only if it is partly overwritten. The group must then become healthy. |
| A slow copy needs a lag of 1 s instead of 0.75 s; relief that unbalances needs most streams backlogged; a hot chunk needs 32 writes instead of 8 | The thresholds changed on purpose, and the unit tests follow them. The scenarios kept their bounds on the backlog. |
| A partial rollback is no longer refused in synchronous mode, nor a change to asynchronous mode during one | New behaviour. The tests now run in both modes. |
| The undo of a bit flip reaches snapshots; `write_back` includes the pages of a failed sync | Both keep a seed within the fault model. No check changed. |
| The limits of `DirtyBlocks` in bytes; the tests of marks and of `LatencyMeter`; the count of an appliance's files; the udev links | As strict, for replaced mechanisms. The marks now have an upper bound where the old test required the whole volume. |
| An excluded host's synchronous writes, `stale_volume`, `thinning_race`, the TCP client from before a restore, the repair after a crash | Stricter |
| On separate machines the repeating checks read 4 MiB of each volume every 6 s, instead of 32 MiB every second | Weaker per check, for four times the working set. The checks of workflows and healing read all of it. |
| `ce8ad38` waits for deferred writes before the simulated writeback; `b7629b1` expects an accepted file without the replaced file's deferred writes | As strict: the model lacked that part of the cache. |
| `17af15e`: a time that several kept points share may resolve to the last of them | Looser, and valid: a time resolves to the last point at or before it. |
| `compaction_pacing` runs without thinning, and the sizes of `compaction_debt` were changed after seeds failed | Both are new, but fitted to the product: with thinning, 2 of 40 seeds fill the disk. That failure is [open](compaction-debt.md). |
| `slow_appliance_link` shares the limited rate among connections instead of using one queue | A new scenario whose model changed after seeds failed. Sharing is closer to TCP and the bound is unchanged, but a link with one queue is not tested. |
| `2da6f0e`: the job of `BlockingJobTest` also sleeps for 2 ms | As strict. It ensures the test's precondition, and no assertion changed. |
