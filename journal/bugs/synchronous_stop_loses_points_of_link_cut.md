# A synchronous stop loses the points of a link cut

**Found by:** a tester (model-labelled), in a check of the change that lets a drained stream record without the link.

**Symptom.** A splitter stops in synchronous mode. The link is cut, the operator runs `set-mode async`, and the splitter starts. 6 of 6 sampled seconds had no point, in 2 of 2 runs.
The same happened to a splitter that started in synchronous mode during the cut. Without that mode, all 6 had a point. No write is lost.

**Cause.** A stop stored its empty manifest only outside a sync session. After a start in synchronous mode, the stream did not try to record again when the mode changed.

**Fix.** A stream [needs no manifest](../recording-without-the-link.md#without-a-manifest), and begins to record whenever it becomes asynchronous while it waits for its epoch.

**Test.** `test_start_after_a_change_to_asynchronous_mode_in_a_link_cut_has_points`, and the scenario `link_cut_mode` for both orders.
