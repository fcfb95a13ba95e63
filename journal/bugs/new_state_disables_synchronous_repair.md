# A new state file disabled the synchronous repair

## Symptom

In seed 45068862 of `operator_sequence`, a synchronous host lost its state file, was excluded from a failover, and got an old disk. The old content was replicated.

## Cause

A new state counted as the start of a full resync, during which the stream may lack acknowledged writes and must not repair the volume. But the volume had
just compared equal to the stream.

## Fix

A new state begins a full resync only if the stream's newest image is not a consistent one from a splitter. Asking whether the history had changed was not
enough: a new state has generation 0, so every group that had ever failed over looked changed.

## Test

`NewStateThatEqualsTheLastSessionIsRepairedAfterACrash`.
