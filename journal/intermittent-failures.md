# Intermittent failures of the system tests

A run of CI on another machine failed three tests that had passed here. Repetition alone reproduced none of them.

| Test | Reproduction | Cause | Change |
|---|---|---|---|
| `test_appliance_that_all_peers_reject_gives_up_its_roles_and_commands` | A cut during the command fails every time. | [The product](bugs/command_stays_on_cut_off_appliance.md) | The client moves to another appliance. |
| The same test, in its setup | 1 of 13 runs beside three guests on six cores | The proxy ran `ss --processes` and `cluster status` for each connection, which exceeded a ping's timeout. An appliance then counted as slow, and took no primary role back for 5 minutes. | The proxy identifies clients only after a cut, by the socket's inode. The setup waits for 6 minutes. |
| The same test, after its cuts | 1 of 2 runs with the new proxy | The second cut followed the first by 600 ms. The appliance had become the only member of two streams meanwhile. | All connections close together. |
| `test_unconfirmed_resyncs_leave_a_bounded_number_of_unlimited_holds` | 0 of 70 runs on busy cores; 3 of 7 while random nodes were suspended for up to 0.5 or 1.5 s | A stalled relay delivered the killed host's write after the link had returned. The resync then rightly replaced nothing, and held nothing. | The test restarts the relay too. Changing the block in the file instead failed 2 of 2 runs: the fingerprints rightly refused the disk. |
| `test_images_of_layered_volumes_and_unrelated_disks_are_not_confused` | 0 of 24 runs. The failed run's output was cut off. | Unknown. One candidate is [a hang of the emulator](bugs/guest_hangs_during_boot.md), which can hit any guest at any time. | Guests have one vCPU. |
| `test_shutdown_of_the_file_system_refuses_clients_with_unflushed_writes` | Once, with a delay of 43 s. `xfs_io` hangs beside any suspended FUSE server. | It resolves every mount point, those of other tests too. A checkpoint then made the write durable before the shutdown. | The harness sends the `ioctl` itself. |
| `test_delete_dialog_follows_a_hold_and_closes_with_its_page` | Once in CI | [The product](bugs/dashboard_on_a_blocked_port.md) | `cluster up` avoids port 10080. |

The traceback of a load in a deleted directory was in the passing runs too. The fixture `group_audit` did not stop its threads.

**Random suspensions find more than busy cores do.** The scheduler gives a mostly idle node its core at once, so contention rarely delays it by the 100 ms that these races need.

With suspensions of up to 0.3 s, the 130 cases that were new, changed or expected to fail all gave their expected result. So did 320 of 323 randomly chosen cases.
One failure is that of `xfs_io`. The experiment caused the other two: its directory was closed to `postgres`, and it probably resumed a FUSE server that the test had suspended. That test now also waits for the suspension.
Later runs had 230 more random cases, and four passes over the newest tests. One of those failed, at suspensions of up to 0.6 s: a bookmark succeeded beside a host that the test had suspended, so the experiment had probably resumed it.

The simulation's seeds are fixed, and `unevenly_overloaded_site` with seed 7 gave one trace in three runs of two builds. Its one failure must have been on other code.

An appliance counts as isolated from any peer's failure until the next reply of another. Twice a primary therefore reported itself slow to the very backup whose pings had failed,
which then took over. That needs failed pings beside a working session, and is unchanged.
