# A lost or late name server stopped commands and appliances

Found by an independent model tester: `lost_name_server_blocks_failover`, `source_zone_timeout_blocks_status` and `late_dns_disables_appliance`.

**How it showed.** With the source site's name server lost, `group status` and `failover` failed, and a restarted appliance never reached its etcd.
A few seconds of SERVFAIL at boot left the appliance's unit failed.

**Cause.** Asio runs a process's lookups one after another, each counted against a connection's timeout, and a late result was discarded. The
appliance's unit had systemd's default start limit.

**Fix.** `io/network/name_resolver.h`: one thread per running lookup, which outlives its caller. If a lookup fails or takes over 200 ms, the last result of
that name is used. The unit has no start limit.

**Tests.** `test_name_resolution.py`. The unit's test reads the file, and boots no guest.

**Cost.** Up to 2 ms per connection to a name. While its lookups fail, a name that has moved still gives its old address.
