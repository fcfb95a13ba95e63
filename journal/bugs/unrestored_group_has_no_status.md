# A group had no status while its reinstalled site waited for an appliance

Found by a tester (a model).

**Symptom.** The hosts served unprotected. `group status` failed with `not_found`, `group list` blamed the link, and only a log named the missing appliance.

**Cause.** The client took the recovery site's `not_found` as final, and the source coordinator only logged the refusal of the group's restore.

**Fix.** That refusal is the source site's reason for the missing reports, and the client returns a status that has it.

**Cost.** The status of an unknown group waits up to 1 s for the source site.

**Test.** `test_group_has_a_status_while_a_reinstalled_site_lacks_an_appliance`.
