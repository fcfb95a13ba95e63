# A synchronous stop loses the points of a link cut

**Found by:** a tester (model-labelled), in a check of the change that lets a drained stream record without the link. **Open.**

**Symptom.** A splitter stops in synchronous mode. The link is cut, the operator runs `set-mode async`, and the splitter starts. 6 of 6 sampled seconds had no point, in 2 of 2 runs.
The same happened to a splitter that started in synchronous mode during the cut. Without that mode, all 6 had a point. No write is lost.

**Cause, from reading.** `StoredBacklog::store_batches` writes `drained_manifest` only outside a sync session. After a start in synchronous mode, `Stream::run_epoch` waits for the recovery site,
and does not try `resume_recording` again when the mode changes.

**Fix.** None has been tried. It must end the stopped stream's session before the first locally recorded batch, or a failover could count the stream as synchronous.

**Test.** `test_start_after_a_change_to_asynchronous_mode_in_a_link_cut_has_points`, expected to fail. It covers the first order; in the same fixture, the second did not fail.
