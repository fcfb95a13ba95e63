# Waits and losses that remain at the recovery site

## Problem

A review of the journal listed these as open. Each was examined by reading, for a change that ends it without a worse outcome.

| Behaviour | Why it stays |
|---|---|
| A corrupt block waits for a stopped holder, or for one with an empty disk | A stopped holder looks like a lost one, and an unmounted disk like a replaced one. Not waiting was the earlier behaviour, and [lost](bugs/reboot_makes_corruption_permanent.md) [blocks](bugs/missing_mount_makes_block_loss_permanent.md) that a returning disk had. |
| A stream waits for a witness that stays down after all copies have rebooted | Only [that witness](commit-witness.md) can tell whether the copies have lost acknowledged writes. Any timeout serves them without those. |
| A stream waits after a salvage and a restore of etcd | Each copy has flushed writes that the other lacks, and [choosing one](bugs/lost_copy_displaces_current_copy.md) lost them. |
| A damaged batch header of the only copy costs the earlier single-write points | Parity now restores one sector per segment. Beyond that, the header's flags are stored nowhere, and [a substitute could offer wrong points](bugs/corrupt_batch_header_blocks_second_copy.md#rejected). |

In the first three, the status names the command with which the operator accepts the loss.

A disk that is both slow and short of space has neither room for a backlog of trimming nor the speed to avoid one. In `slow_short_disk_delays_no_point`, the lag reaches about 25 s, against 0.6 s on a large disk.
Removing such a copy as slow [was tried](joining-at-the-head.md#slow-members), and removed healthy ones.

A route through two intermediate appliances was not attempted.

A journal once exceeded its bound after a change of primary, in 1 of 600 seeds of `rebuild_under_load`. Since [the backlog of trimming](trim-backlog.md) is counted apart, 216 seeds have passed, which is too few to exclude that rate.
