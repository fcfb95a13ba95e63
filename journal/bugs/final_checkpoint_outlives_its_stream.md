# A final checkpoint outlives its stream

**Open.** ASan and TSan both report a heap use after free in `test_stop_with_a_hung_write_detaches_and_exits`, in 4 of 4 runs.

**Cause.** `Checkpointer::run_final_checkpoints` runs each checkpoint in its volume's task scope. If the storage hangs, the stop times out, and the splitter destroys
its streams before its volumes. The cancelled checkpoint's `release_budget` then reads `member.volume` from the freed `StreamVolume`.

**Effect.** The process may crash as it exits, after `splitter_stop_failed`. The next start checks the volume as after a crash in either case.

**Fix, not in this release.** `release_budget` should capture the volume's state store, which outlives that scope. With that change the test passed once with ASan. The report was diagnosed after the source had been frozen.
