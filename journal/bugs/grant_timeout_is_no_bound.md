# `grant_timeout` bounds neither a write's wait nor a usable round trip

Found by two model testers, one of them in the full-size run.

## Symptom

With a sequencer that answered slowly but steadily, writes waited up to 600 ms despite a timeout of 70 ms. With a round trip above 500 ms, there was no point and no synchronous
write, even with a timeout of 2 s.

## Cause

The watchdog started again whenever the oldest waiting write changed, so it bounded the time without any grant. A request expired after 500 ms, and its reply was discarded.

## Fix

The deadline is that of the oldest waiting write. Only a pause of the splitter itself extends it, once. A request lives for 5 s. The host's reports still need a round trip below 750 ms.

## Test

`SteadyLateGrantsDoNotExtendTheGrantTimeout`, and the simulation's `distant_sequencer`.
