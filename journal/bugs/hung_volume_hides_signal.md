# A hung volume kept the splitter from seeing SIGTERM

Found by the system tests.

## Symptom

A system test failed once: `termination_requested` was logged only when the frozen file system was thawed.

## Cause

The kernel wakes the main thread for a process's signal, even if it sleeps uninterruptibly in an inline write while the standby thread runs the loop.

## Fix

The splitter blocks its signals in the threads that touch volumes, and has an idle thread that takes them.

## Test

`test_volume_isolation.py::test_stop_with_a_hung_volume_detaches_the_other_group`, which now blocks the main thread first.

## Cost

One idle thread.
