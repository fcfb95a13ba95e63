# Replacing the authority locked appliances out of etcd

Found by an independent model tester (`authority_replacement_locks_out_etcd.py`, `revocation_breaks_etcdctl.py`).

## Symptom

After the documented steps, a restarted appliance was refused by etcd. After a revocation, the printed `etcdctl` command failed
with `malformed validity`.

## Cause

The procedure omitted `etcd-authority.crt`, which etcd reads only at its start, and generation kept the old authority's
certificates. `etcdctl` parses a revocation list as a certificate.

## Fix

The procedure begins with etcd. Generation reissues another authority's certificates, and `install.sh` keeps both authorities
until the operator removes one. The printed command uses `etcd-authority.crt`.

## Test

`test_replacement_of_the_authority_keeps_both_until_the_operator_ends_it`, and the revocation in
`test_generated_deployment_replicates_and_admits_another_etcd_member`.

## Cost

None.
