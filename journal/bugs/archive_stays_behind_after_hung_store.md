# The archive once did not catch up after a hung store and a lost appliance

**Found by** `test_hung_store_and_lost_appliance_leave_no_gap`, once, at a load average of 90. The archive had not reached a new point 180 s after the store had returned. The logs were not kept.

**Open.** It failed on the first build that keeps the log while a base is missing, which is neither shown to be the cause nor ruled out. The other 22 runs on that code passed, 15 of them beside other tests.
