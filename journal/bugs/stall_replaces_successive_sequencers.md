# One stall replaces several sequencers in a row

Found by `bench/run main-job`, at a load average above 200.

## Symptom

After a stall of the whole machine, four sequencers gave up as slow. That left gaps of up to 8 s.

## Cause

Hosts compared the sequencer with idle peers for under a second. Only the sequencer has a backlog of requests after a stall, and each successor gets the
handshakes of every host. The count of stalls also took two consecutive late probes of one such period as enough.

## Fix

A slow verdict is [repeated until such a load would have ended](../slow-sequencer.md#a-stall-looked-like-slowness). A peer that answers no probe no longer counts as having stalled only once.

## Test

The simulation's `busy_sequencer`, which models the backlog as a delay of whichever appliance sequences.
