# Open: a link cut between the vote and the decision blocks production

Known since the design of the write stop.

## Symptom

The link is cut just after the source site has confirmed the write stop of a planned failover or a rollback. The hosts block
their clients until the link returns, or until an unplanned failover serves the volumes at the recovery site. No write is
lost. The scenario `lost_write_stop_vote` shows it.

## Cause

The source site has [promised not to resume](../write-stop.md), and the decision is at the recovery site.

## Analysis

**A planned failover has no safe release.** The source site has received the same messages whether the recovery site has
failed over or has cancelled. If it resumes in one case, it resumes in both, and then both sites accept writes after a
failover that has reported no loss. A further round of messages only moves that interval.

**A rollback has one, which is not built.** Its overwrite starts only when the source site stores the specification with
`PHASE_OVERWRITE`, so that transaction can be the decision, and the source site can abort until then. That needs three more
changes. The recovery site must cancel a rollback in that phase, with its floor and the state of a partial rollback. The
hosts must restore the abort in an emptied source etcd for that phase too, or they would overwrite writes that the undo
bookmark lacks. And a source etcd from a backup must not abort a rollback that has begun to overwrite. A mistake in any of
them loses data, where the present behaviour loses time. Once a host has overwritten a block, the volumes must stay closed in
any case.

## Test

`test_write_stop.py::test_source_site_resumes_production_if_the_link_is_cut_after_its_vote`, which is expected to fail.
