# Open: three effects of a lost etcd or name server

Found by an independent model tester; 0.4.0 has all three. No fix was attempted. The tests in `test_cut_off_nodes.py` are expected to fail.

| Find | How it shows | Cause |
|---|---|---|
| `backup_without_etcd_never_trims` | With no spare appliance, the backup's journal reached 158 MB at a `journal_size` of 8 MiB | It stays in sync, but takes the trim point and the pins from its stale mirror (`storage/copy_maintenance.cpp`). |
| `deposed_coordinator_records_false_events` | False `link_lost` and `lagging_started` events, without an end | `status/status_event_recorder.cpp` keeps evaluating while its leadership is unconfirmed. |
| `slow_lookup_exceeds_client_timeout` | With two of three name servers lost, `group status` fails after 8 s | The client's connection timeout includes the first lookup. |
