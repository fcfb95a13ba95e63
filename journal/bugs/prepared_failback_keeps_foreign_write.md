# A prepared failback keeps another program's write

**Open.** Found by an independent model tester, in 5 of 5 runs on `e3604e0f`, after the source was frozen.

**Symptom.** After `failback --prepare`, a program writes to the production volume's backing file. The final `failback` succeeds without a warning, and production serves that block.
Only the background verification reports it later. Without `--prepare`, the block is saved and overwritten.

**Cause.** `LocalVolume::note_foreign_writer` discards the event while the volume is refused, as a partly overwritten one is. `VolumeFailback::copy_cut` then copies only the
changes since the prepared cut.

**Proposed fix.** Count foreign writes of a refused volume too. The failback inspects the volume, and compares all of it again if that count has changed.

**Test.** `test_prepared_failback_undoes_a_foreign_write` is an expected failure.
