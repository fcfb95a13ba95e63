# A timed-out `fsfreeze` completed after `--post`

Found by a model tester, on the programs.

**Symptom.** With a synchronous volume and a cut link, `--pre` timed out, `--post` ran, and the file system froze for good when the link returned.

**Cause.** A killed `fsfreeze` stays in the kernel until the writes in progress end. The shell that runs `--post` waited only 2 s for it.

**Fix.** That shell waits until the process group has only zombies. The command leaves it running if that takes longer than `--hook-timeout` plus 10 s, and says so.
Running `--post` both at the timeout and afterwards would thaw other file systems sooner, but breaks the promise that it runs once.

**Tests.** `test_file_system_is_not_frozen_after_a_timed_out_freeze`.

**Cost.** What `--pre` had frozen before it blocked stays frozen until the blocked process ends.
