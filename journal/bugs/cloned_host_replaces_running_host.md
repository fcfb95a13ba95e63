# A second splitter with a host's name took over its stream

Found by independent model testers: `cloned_host_replaces_running_host`, `cloned_host_makes_inconsistent_point`,
`old_machine_fences_current_host` and `second_splitter_discards_salvage_image`.

**How it showed.** A clone of a running host got a new epoch, and the two fenced each other five times a second. The first to commit
made the other an "old disk". Points lacked the original's writes, and a failback overwrote one machine's unsaved writes on the
strength of the other's report.

**Cause.** An attachment belonged to a name.

**Fix.** It belongs to a random process identifier (`source/process_admission.h`). A new process waits until the present one has closed
its connection or is silent for 1.5 s. If the present one instead answers a reply that was sent after the new one asked, both are
running, and the new one is refused until it is restarted. It fails its clients' writes, and the status names both addresses.

**Rejected.**
- Refusing while the last report is recent: a plain restart would be refused. The answered reply is a proof, and needs no timeout.
- Letting the refused process wait for its turn: a clone would take over at the original's next reboot.

**What remains.** A clone that starts while the original is cut off from the source appliances for over 1.5 s is, to them, a restart. The
original is refused when it returns, and what it acknowledged asynchronously meanwhile is only on its disk.

**Tests.** `test_host_identity.py`: a current clone, an outdated one, and the failback.

**Cost.** A splitter that returns within 1.5 s of a power loss, or of a change of coordinator, attaches up to 1.5 s later.
