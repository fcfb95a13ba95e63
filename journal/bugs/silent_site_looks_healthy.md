# A silent site's last report looked like its present state

Found by a model tester, in Chromium.

**Symptom.** With the link cut, one appliance reported `switchover_ready`. After the loss of a site, its dead appliances were "in sync", with "2 of 2 copies".

**Cause.** The source site's status copied the recovery site's last details. Only `failover_ready` depended on their age. The command line hid this while it reached both sites.

**Fix.** `build_group_status`, from which the command line, the API, the metrics and the dashboard all get their status, sets each state of a silent site to null.
Points and counters stay, as lower bounds. `degraded` was null too at first, which a contract test refused: it is promised to be a boolean, so it keeps the last report.
The warnings about slow source appliances, which only the source site's status had, now travel in its report.

Merging both sites' answers in the API server was rejected: an appliance cannot reach the other site exactly when the views differ, and each poll would wait for it.

**Tests.** `test_api_is_not_ready_to_switch_over_while_the_link_is_cut`, `test_copies_of_a_lost_site_are_not_in_sync` and `test_silent_journal_site_is_unknown_and_refuses_a_failover`.

**Cost.** One optional field in the source site's report.
