# The seed sweeps before 0.4.0

## Problem

Runs of a few hundred seeds passed, but cannot find a fault that occurs once in 10,000 seeds. So `tidemark-simulation --scenario all` ran
with fresh seeds on three successive commits. A seed reproduces its failure only on that commit, because a change of the source can change its schedule.

| Commit | First seed | Seeds | Failed | Product faults | Model faults |
|---|---|---|---|---|---|
| `9587edd` | 21000000 | About 35,000; it was stopped without a total | 10 | 6 | 4 |
| `eda71fe` | 22000000 | 30,000 | 4 | 1 | 3 |
| `95ad185` | 23000000 | 15,000 | 4 | 1 | 3 |

## Product faults

| Scenario and seed | Cause | Change |
|---|---|---|
| `operator_sequence` 21013959, 21019387, 21022197 | A coordinator without a summary of an excluded host's stream did not hold its newest point, which was then trimmed. | The trimmer adds the deferred hold (`500a4ff`). |
| `reconnecting_clients` 21010263, 21015356 | A replaced coordinator answered that an existing bookmark did not exist. | It confirms its leadership first (`16a1398`). |
| `storage_race` 21027254 | After a failed state store and a power loss, a volume had the failback's generation and was still marked as partly overwritten. The host reported the last round as done, so the failback succeeded and the volume was refused. | The host repeats the round (`eda71fe`). |
| `random` 22014055 | The host stopped before it saw its initial copy committed, so the whole volume stayed marked. A disk from before its last unprotected writes matched every fingerprint, and was replicated unasked. | Unprotected writes are fingerprinted, and resync records do not displace them (`1ba3ab8`). This changes the seed's schedule, so two unit tests are the evidence. |
| `operator_sequence` 23012662 | An excluded host stopped while fenced, with its whole volume marked after a rollback. An old disk matched the evidence, and was replicated unasked after the failback. | A clean stop stores [a digest of the marked blocks](volume-trust.md#marked-blocks-after-a-clean-stop) (`7448a12`). |
| None; found by reading the code for 21020576 | `volume remove` admitted clients while a repair write waited for the state file. That write then overwrote a client's. | The repair write is dropped (`88a1964`). |
| None; found by reading the code for 22014055 | A stop that could not detach kept its marks although every write was committed. The check for an old disk skips marked regions. | Such a stop removes the marks (`f19744c`). |

The last two were wrong guesses about their seeds. A unit test then reproduced each as a fault of its own.

## Model faults

| Scenario and seed | Cause | Change |
|---|---|---|
| `operator_sequence` 21009371, 21032628 | A disk that was replaced during a failback had only blocks of the salvage image and of the failed-over history, like the saved disk after an interrupted copy. | That case is checked per cell, which is less strict. |
| `operator_sequence` 21020576 | A write without FUA waited in synchronous mode, and was applied after its volume's removal. A power loss undid it. | It no longer counts as durable. |
| `old_volume` 21033308 | Writes of zeros had made the volume equal to its snapshot again, so the scenario waited for a refusal without cause. | It writes until they differ. |
| `operator_sequence` 22002116 | Repeated failovers had returned an excluded volume's stream to zeros, and its replaced disk was blank. | A disk that equals the end of its stream is accepted. |
| `reconnecting_clients` 22012592, 22014684 | After a failback, an excluded host applied unacknowledged writes of closed connections later than the model assumed, but before any later connection's write. | The new history inherits those writes. |
| `random` 23006054 | A failed fdatasync and a power loss removed an unflushed write before the failback saved the volume. The model still required it, because `MemoryFileSystem::write_back` skips the pages of a failed sync. | None yet. The seed passes if `write_back` calls `make_durable`. |
| `operator_sequence` 23012597 | An old appliance disk restored a bit flip that had been repaired, and the other copy's disk was then erased. No intact copy remained, which is outside the fault model. Reads failed, and status reported the lost blocks. | None yet. The fault injector must undo flips in disk snapshots too. |
| `stale_volume` 23012766 | In synchronous mode, the repair restored an acknowledged write that the old disk lacked. The model expected the old content to stay. | It now requires that write (`7448a12`). |

Seed 8 of `two_groups` and seed 9 of `storage_race` had failed before the sweeps. In both, the repair after a crash in synchronous mode had added or removed
an unacknowledged write. With only the model's change of `5ee330b`, both run the same events up to the former failure, and pass.
