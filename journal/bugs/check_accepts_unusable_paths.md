# Checks accepted values that cannot work

Found by an independent model tester (`check_accepts_unusable_paths.py`, `home_data_directory_is_unusable.py`,
`inventory_accepts_name_as_listen_address.py`).

## Symptom

`--check` passed a state file that could not be created. The inventory took a data directory that the unit hides, a name as etcd's
listen address, malformed IP addresses and duplicate ones.

## Cause

A missing path was accepted without a look at its parent, and one pattern served all addresses.

## Fix

`--check` refuses such a state path, and warns of a data, runtime or socket directory that the user cannot create. The inventory
refuses the other values, and `install.sh` escapes the directory for systemd.

## Test

`test_check_refuses_a_state_file_that_cannot_be_created` and `test_inventory_that_cannot_work_is_refused`.

## Cost

None.
