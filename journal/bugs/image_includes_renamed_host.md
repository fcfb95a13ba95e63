# An image included an excluded host that was renamed during the command

**Symptom.** `image open --exclude-host host1` waited for 4 s, while `failback --host host1=host1-new1` ran. The image had that host's volumes.

**Cause.** The names were validated before the point was resolved. At the commit, no stream had the excluded name.

**Fix.** The transaction validates them again, so the command fails and lists the group's hosts.

**Test.** Seed 62005135 of `random` fails on `50c1bd0d`, and passes there with the fix. Later commits give it another schedule.
