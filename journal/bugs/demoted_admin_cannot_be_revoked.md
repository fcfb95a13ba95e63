# A replaced certificate could not be revoked

Found by an independent model tester (`demoted_admin_cannot_be_revoked.py`).

## Symptom

After an admin was moved to `viewers`, her admin certificate stayed valid, and `certificate revoke` hit only the new one.

## Cause

Issuing overwrote the only copy of the previous certificate, and revocation needs the file.

## Fix

The authority records each certificate by holder, and a revocation includes the holder's earlier ones. `deployment generate`
revokes a certificate whose holder loses a right, and warns of one whose holder has left the inventory.

## Test

The last two tests of `test_reinstallation.py`.

## Cost

Issuing needs a writable authority directory. A certificate that a version before 0.5.0 has overwritten is in no record.
