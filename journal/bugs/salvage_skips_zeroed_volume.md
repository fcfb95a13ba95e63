# A salvage image had the old data of a zeroed volume

Found by a model tester, in its record of clients' requests.

**Symptom.** A client zeroed a whole volume during a link cut, and then wrote to another. After the failback, the salvage image had the later write beside the first volume's old data.

**Cause.** The failback took every blank volume for a replaced disk, and saved nothing of it.

**Fix.** It skips a blank disk only if that is refused, new or being overwritten. One that passes the checks of a start is saved like any other.

**Test.** `test_volume_that_its_client_has_zeroed_is_saved`.

**Cost.** The zeros are sent for every block that has data at the failover point.
