# An additional exclusion advised the point that was already served

Found by an independent model tester. A regression of the warning in [exclude_host_ignored_with_idle_host](exclude_host_ignored_with_idle_host.md).

- **Symptom:** after `failover --at P --exclude-host host1`, excluding another host warned of missing writes and advised `--at P`, which only reverted clients' writes.
- **Cause:** the newest point with the exclusions was compared with the newest point of all hosts.
- **Fix:** it is compared with the newest point of the hosts that are served.
- **Test:** `test_additional_exclusion_does_not_advise_the_served_point`.
- **Cost:** the warning is given once, by the exclusion that makes the newer point available.
