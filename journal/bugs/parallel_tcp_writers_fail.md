# Two TCP writers of one volume revoke each other

Found by an independent model tester (`parallel_tcp_writers_fail.py`), who was checking earlier fixes.

## Symptom

One job of `fio --numjobs=2` ends with `ENOTCONN`.

## Cause

The server cannot tell a second client from the reconnection of one whose close is delayed; see
`closed_tcp_write_overwrites_later_write.md`.

## Fix

None: this is the accepted cost of that fix. Parallel writers give the same `attachment` and `sequence`, or use the Unix socket.

## Test

`test_lost_clients.py`.

## Cost

As above.
