# A restored etcd is used before its witnesses have answered

| Symptom | Cause | Test |
|---|---|---|
| An appliance that was added after the snapshot started last, and its writes were lost | The copies polled only the snapshot's appliances | `test_etcd_restore_keeps_the_copy_of_an_appliance_that_was_added_later` |
| An appliance that was left out of a restore fenced production | It inferred from running streams whether its failover was abandoned | `test_late_appliance_does_not_fence_production_while_a_stream_is_down` |
| Holds, test images and salvage images after the snapshot were lost | Only the specification was stored | `test_later_holds_and_images_are_recovered` |
| A restored source etcd covered for a host that had run and died | Only that host knew of its attachment | `test_restored_etcd_does_not_cover_for_a_host_that_has_run_since[operator]` |

**Fix.** [`site recover`](../site-recovery.md). Without the command, the last case stays undetectable.
