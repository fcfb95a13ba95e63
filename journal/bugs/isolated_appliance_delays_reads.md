# Reading commands waited for an isolated appliance

A lead of an independent model tester.

**Symptom.** The client's first recovery appliance was cut off from etcd and from its peers. `group status` showed only the source site's view, and
`point list` took 17 s.

**Cause.** A read looked for an appliance that reaches etcd only after the first one's answer, which takes the routing timeout. The status waits 1 s
for its second site.

**Fix.** If a read has no answer after 250 ms, the client looks for a ready appliance meanwhile. If that is another one, it moves the read there, once.

**Test.** `test_status_has_the_recovery_view_if_the_first_appliance_is_cut_off_from_its_site`.

**Cost.** A readiness request for each slow read.
