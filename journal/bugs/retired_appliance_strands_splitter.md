# A splitter could not start after its configured appliances were retired

Found by an independent model tester: `retired_appliance_strands_splitter`.

**How it showed.** The only appliance in `splitter.toml` was retired by the manual. After the splitter's next restart its writes waited without limit.

**Cause.** Discovered addresses were only in memory.

**Fix.** The splitter stores the listed appliances in `data_directory/appliances`, a checksummed `RegisterHost.Reply`, and tries them too. If that
file is lost, the configuration applies as before.

**The same mistake.** An appliance that restarted without a reachable entry of `remote_appliances` never found the other site. Source appliances have no
data, so the discovered addresses are in their site's etcd, under a checksum of the configured list. Changing that list discards them.

**Test.** `test_retired_appliance.py`. **Cost.** One small file, written when the list changes.
