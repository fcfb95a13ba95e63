# udev loaded the rule before its account existed

Found by an independent model tester (`udev_rule_precedes_user.py`).

## Symptom

The backing device stayed root's, so the splitter could not open it.

## Cause

udev resolves a literal `OWNER=` when it loads the rule.

## Fix

The rule gives the name through a property, which udev resolves at each event. `udevadm control --reload` after creating the
account was tried first, and the guest's devices still stayed root's.

## Test

`test_device_guards.py`.

## Cost

None.
