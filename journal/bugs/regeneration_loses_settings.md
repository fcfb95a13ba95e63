# Generating a deployment again ignores or deletes a setting

Found by a model tester.

## Symptom

A new `listen_address` did not reach etcd, which stayed on all addresses. `install.sh` deleted a `cache_size` on machines that 0.5.0 had installed.

## Cause

A member's recorded settings were reused whole. The merge deletes a key that was generated earlier and is not now, which `cache_size` was.

## Fix

The two listen URLs follow the inventory. `cache_size` counts as the operator's.

## Test

`test_changed_listen_address_reaches_etcd`, `test_installation_keeps_a_cache_size_that_an_earlier_release_generated`.

## Cost

A machine of 0.5.0 keeps its generated `cache_size` until the operator removes it.
