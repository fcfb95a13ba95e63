# A new appliance answers for the old name of its address

Found by an independent model tester (`reused_address_impersonates_appliance.py`, `replaced_machine_answers_for_old_name.py`).

## Symptom

The dead name stayed alive and could not be removed, and one machine could count as two copies.

## Cause

Clients were chosen by address, and nothing compared the certificate's name.

## Fix

Each connection between appliances checks the peer's name, and another name counts as unreachable.

## Test

`test_new_appliance_does_not_answer_for_the_old_name_of_its_address`.

## Cost

None.
