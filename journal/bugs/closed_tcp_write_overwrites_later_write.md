# A closed connection's write overwrote a later one

Found by an independent model tester (`closed_tcp_write_overwrites_later_write.py`,
`closed_connection_overwrites_standby_write.py`).

## Symptom

After 4 s of packet loss, the kernel's retransmission on a closed connection overwrote an acknowledged write. So did the unread
write of a paused appliance, if the later connection had written before.

## Cause

A connection that showed no close counted as open, and only a connection's first write looked at the others.

## Fix

No probe can prove that a TCP peer is open, since NBD has no message from the server, so the wait for a reset is deleted. A first
write revokes the writes of earlier connections whose close the server could miss: those on TCP, behind a forwarder, or on another
appliance. They can still read. Every write drains the earlier connections of its own process that are closed.

Confirming the older connection at the primary before each change of writer would keep parallel writers on several appliances. It
needs a round trip per change, during which the others wait, and was not built.

## Test

`test_lost_clients.py`, `fencing_test.cpp`. `scripts/check-faults namespaces` drops the packets of TCP clients under load.

## Cost

One writing TCP connection per export, unless the client gives `attachment`, so `nbdcopy` uses one. One writing appliance per
export. A write polls the socket of each earlier connection to its export.
