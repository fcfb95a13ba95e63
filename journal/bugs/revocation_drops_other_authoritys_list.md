# A revocation dropped the other authority's list

Found by an independent model tester (`revocation_drops_other_authoritys_list.py`).

## Symptom

With two authorities in `authority.crt`, one `certificate revoke` cancelled the old authority's revocations.

## Cause

The command signed the first list in the file again, whoever had issued it, and dropped the text after it.

## Fix

The file is parsed into authorities, each with the list that it has signed, and written back whole.

## Test

`test_revocation_includes_overwritten_certificates_and_keeps_another_authority_s_list`.

## Cost

None.
