# A block device that survives a splitter restart

`nbdfuse` does not reconnect, and the test machines have no `nbd` module.

First attempt: `qemu-storage-daemon` 7.2 with its NBD client (`reconnect-delay`) and its FUSE export, under a loop device.
PostgreSQL ran through the restarts, but the restored image had ext4 checksum errors. That looked like a Tidemark fault.
The production file had the same errors, on the host that was never restarted. The same workload against plain nbdkit
with a 1 ms write delay, without Tidemark, also ended with a corrupt file system; a first control without the delay had
passed, which was misleading. The likely cause is the export's reuse of one request buffer across nested requests.

Chosen: `qemu-nbd` as a reconnecting NBD-to-NBD proxy, started by `nbdfuse`.
