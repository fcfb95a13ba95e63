# A restored source etcd cancels a rollback that has overwritten

**Open.**

**Symptom.** `rollback` answered that it "was cancelled and no volume has changed", although the host had overwritten its volume. The host refused that volume, and
therefore every later rollback, until the timeout (`random` 80019095 on `3d571105`).

**Cause**, from the log and the code. The source etcd was restored to the rollback's `PHASE_PREPARE`, the host restarted, and the recovery site was down for over 10 s.
`is_write_stop_revocable` forbids an abort if a host reports a later specification. But a restarted host applies no specification below its stored
`minimum_spec_revision`, so it had none to report. The source site aborted the write stop, and the recovery site cancelled the rollback in `PHASE_OVERWRITE`.

**Proposed fix.** The host reports `minimum_spec_revision`. That does not cover a host that is down at the abort, so the cancellation must also stop claiming that
no volume has changed unless every host has confirmed that.

**Test.** None.
