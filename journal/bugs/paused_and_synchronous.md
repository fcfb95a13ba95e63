# A group became both paused and synchronous

Found by a model tester.

## Symptom

After `group pause` and `group set-mode sync` during a link cut, the status said `paused` while replication ran.

## Cause

Each site checked only its own copy of the other setting, and nothing reconciled them.

## Fix

The transaction that records the source site's synchronous mode ends the pause. The hosts already ignored it, and ending the mode instead would weaken a promise.

## Test

`test_synchronous_mode_ends_a_pause_from_the_same_link_cut`.

## Cost

None. A group that 0.6.0 has left in that state needs `group resume`.
