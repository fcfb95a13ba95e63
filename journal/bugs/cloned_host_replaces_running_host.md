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

**Two later finds.**
- Each group decided alone, so a refused clone could still win a new group, whose initial copy then came from the clone's disk while production was
  refused. A refused process now attaches to no further group. Two that start together can still win one group each; each stream then has one writer, and
  both statuses name both. Refusing both would stop production altogether.
- An outdated clone that started while the host was silent attached, had its volumes refused, and still got the host refused when it returned. Each
  process now says in which epoch it has replicated, and takes the attachment from one whose state files have no later epoch. At first only the other's memory
  counted, so a restarted replacement lost to the outdated original (`outdated_host_reclaims_group_from_restarted_replacement`, by an independent model tester).

**What remains.** The host is now [bound to its machine](../machine-binding.md). A clone with the same machine identifier and the host's current state that starts while the original is cut off from the source appliances for over 1.5 s sends
exactly what the host sends after a power loss: the same certificate and state files, another boot, and perhaps another address. That start must
succeed. So the clone replicates, and the points lack what the original acknowledges asynchronously until it returns and is refused; those writes are only on its disk.
Only a lease could prevent that, by stopping asynchronous production whenever the appliances are unreachable. A state is current only until the host's next replicated write.

**Tests.** `test_host_identity.py`: a current clone, an outdated one, the failback, and both later finds. The simulation has the workflow `clone_host`.

**Cost.** A splitter that returns within 1.5 s of a power loss, or of a change of coordinator, attaches up to 1.5 s later.
