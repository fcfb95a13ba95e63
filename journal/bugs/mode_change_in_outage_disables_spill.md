# A change to asynchronous mode in an outage disabled the spill

Found by a tester, on the programs.

## Symptom

After `set-mode async` with writes that waited for a cut link, the buffer overflowed although the spill was empty.

## Cause

No batch of a sync session was spilled, and batches are spilled in order. So the ended session's batches blocked all later ones.

## Fix

Only the batches of the session in progress stay in memory.

## Test

`test_spill_is_used_after_a_change_to_asynchronous_mode_in_an_outage`. The scenario `link_cut_mode` checks the points of such a change, but passes without this fix.

## Cost

None.
