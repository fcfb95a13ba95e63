# A clean restart with a large stored backlog was listed as a loss of cached writes

Found by a model tester.

**Symptom.** A block device had over 1 GiB unreplicated, and its splitter was restarted with SIGTERM. The gap's cause was "loss of cached writes and resync", with a `before-resync` hold, although nothing was lost or resynced.

**Cause.** Above 1 GiB the stop's digest is sampled and confirms nothing, so the start set `may_lack_committed_writes`. That replaces the reason of every range until one is committed.

**Fix.** A start does not set it if the stored backlog has every write, because the comparison then checks the marked blocks too. It still sets `has_lost_cache`. So if that backlog is discarded, and the resync
replaces a replicated block, the point before it is held.

**Test.** `test_restart_with_a_large_stored_backlog_is_no_loss_of_cached_writes`.

**Cost.** None.
