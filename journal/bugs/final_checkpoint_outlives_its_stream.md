# A final checkpoint outlives its stream

**Symptom.** ASan and TSan both reported a heap use after free in `test_stop_with_a_hung_write_detaches_and_exits`, in every run. Without a sanitizer, the process could crash
as it exited, after `splitter_stop_failed`. The next start checks the volume as after a crash in either case.

**Cause.** `Checkpointer::run_final_checkpoints` runs each checkpoint in its volume's task scope, so that `record_clean_stop` waits for it. If the storage hangs, the stop times out,
and the splitter destroys its streams before its volumes. The cancelled checkpoint's `release_budget` then read `member.volume` from the freed `StreamVolume`.

**Fix.** `release_budget` captures the volume's state store, which outlives that scope. The checkpoint cannot resume in between: once it has started, only the splitter's
destructor destroys a stream, and that destroys the volumes in the same turn of the event loop.

**The same kind elsewhere.** The other tasks in a volume's scope refer only to the volume. The other callers of `run_in_scope` use the scope of the object that their task belongs to,
and no class declares a data member after its `TaskScope`s.

**Test.** That system test, with ASan or TSan.
