# Commands for many groups assumed that production is at the source site

A model tester found these after a switchover.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `failover --all` failed when the recovery site, which had production, was lost. | `--all` listed the groups only there. | It asks the source site next. `apply` and `group export` do not, because they need every definition. | `test_failover_of_all_groups_needs_only_the_surviving_site` |
| `apply` deleted two groups, and then could not create their replacement with hosts of both sites. | It dropped each host's site. | Such a group is a mistake in the file. | `test_group_with_hosts_of_both_sites_changes_nothing` |
| `apply` deleted a renamed group, and then found that its new archive was unusable, also without a switchover. | A creation has no dry run. | `group.prepare` checks the archive and the hosts of each addition that follows a removal. | `test_renamed_group_is_deleted_only_if_its_successor_can_be_created` |
| `plan run --at` stopped the applications, and was then refused. | Its check only resolved the point. | The check is a dry run of the failover. | `test_point_of_the_production_site_is_refused_before_any_hook` |
| `plan run --at "5m ago"` could not resume, also without a switchover. | The check used the new time, not the recorded one. | It follows the progress file, and omits failovers that have begun. | `test_run_with_a_relative_time_resumes_after_a_disaster` |
| `archive import` silently omitted the other direction's points. | Each direction is a group with its own streams, and an imported group takes one set of them. | **Open.** The import now warns, and names the id that imports the other history. | `test_import_offers_the_bookmarks_of_both_directions`, expected to fail |
