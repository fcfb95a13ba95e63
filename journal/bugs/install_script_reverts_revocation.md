# Installing again undid revocations, renewals and added volumes

Found by an independent model tester (`install_script_reverts_revocation.py`).

## Symptom

After a machine was added by the manual, a revoked administrator could delete a group.

## Cause

`deployment generate` never refreshed a directory's `authority.crt`, and `install.sh` copied its files over the installed ones.

## Fix

Generation refreshes every `authority.crt`, and reissues what expires soon or belongs to another authority. `install.sh` installs
a merge with the machine's files: the longer revocation list, the later certificate, and a three-way merge of the configuration
that removes no volume. It then reloads the daemon.

## Rejected

Reissuing a revoked certificate whose holder is still in the inventory would make that directory work again unasked, so it is only
reported.

## Test

`test_reinstallation.py` runs the generated script.

## Cost

A configuration with changes on both sides loses its comments. `/etc/tidemark` has a `.generated` copy of each.
