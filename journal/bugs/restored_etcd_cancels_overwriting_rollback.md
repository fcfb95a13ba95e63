# A restored source etcd cancelled a rollback that had overwritten

**Symptom.** `rollback` answered that it "was cancelled and no volume has changed", although the host had overwritten its volume. The host refused that volume, and
therefore every later rollback, until the timeout (`random` 80019095 on `3d571105`).

**Cause.** The source etcd was restored to the rollback's `PHASE_PREPARE`, the host restarted, and the recovery site was down for over 10 s.
`is_write_stop_revocable` forbids an abort if a host reports a later specification. But a restarted host applies no specification below its stored
`minimum_spec_revision`, so it had none to report. The source site aborted the write stop, and the recovery site cancelled the rollback in `PHASE_OVERWRITE`.

**Fix.** The host reports `minimum_spec_revision`, which forbids the abort too.

A host that is down until the abort reports nothing, and the source site must not wait for it: the abort exists to resume production. Its volumes are refused, as after any
abandoned rollback. So the error says that no volume has changed only if every restored host has applied the abort and refuses no volume, and otherwise names the hosts.

**Test.** The scenario `lost_rollback_phase` has both cases. Seeds 1 to 16 all failed before the fix.
