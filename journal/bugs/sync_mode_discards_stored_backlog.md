# A change to synchronous mode discarded a stored backlog

Found by a tester, on the programs.

## Symptom

After `set-mode sync`, a stopped host deleted its stored backlog at its start, and the held bookmarks in it failed.

## Cause

Only a stream that acknowledged asynchronously could use or store a manifest. A stored synchronous mode also made the backlog's marks await a repair.

## Fix

The backlog is sent in every mode, and no session begins before that. Writes wait until the recovery site shows no session of the new mode, and are then asynchronous until the spill has drained.
Holding them for the whole replay would have been as safe, but a backlog can take hours.

## Test

`test_change_to_synchronous_mode_keeps_a_stored_backlog`, the scenario `link_cut_mode`, and `SpillingTest`.

## Cost

None.
