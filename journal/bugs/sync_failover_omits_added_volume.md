# A synchronous failover omitted a volume that joined while a host was silent

Found by an independent model tester (`sync_failover_omits_added_volume.py`, `sync_failover_omits_returned_host.py`).

## Symptom

The volume had acknowledged writes in mode `sync`, and the failover listed it in `excluded_volumes`.

## Cause

The final cut took its streams from the newest complete point, which preceded the volume's first range.

## Fix

It also includes each stream whose session of the common revision ends after that point. A session begins inside an open
range, so its end is a complete image.

## Rejected

Holding the volume's acknowledgements until a complete point has it. A silent host would stop another host's writes.

## Test

`test_synchronous_floor.py` (a joined volume and a returned host), and `final_cut_test.cpp`.

## Cost

None.
