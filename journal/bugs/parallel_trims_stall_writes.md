# Concurrent trims stalled a volume's writes for minutes

Found by an independent model tester, with `nbdcopy` of a sparse file and with `blkdiscard`. 0.4.0 has it too.

**Cause.** While a checkpoint syncs a volume that is over its budget of marks, each write adds up to 2 s to a shared deadline. That deadline outlasted the sync,
so 256 trims during a sync of milliseconds delayed every later write by 512 s.

**Fix.** The end of the sync ends the delay.

**Test.** `LocalVolumeTest.DelayOfConcurrentTrimsEndsWithTheCheckpointSync`. The tester's trims now take 1.7 s.

**Cost.** None.
