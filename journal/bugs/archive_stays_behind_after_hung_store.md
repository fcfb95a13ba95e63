# The archive once did not catch up after a hung store and a lost appliance

**Found by** `test_hung_store_and_lost_appliance_leave_no_gap`, once, at a load average of 90. The archive had not reached a new point 180 s after the store had returned. The logs were not kept.

**Open.** It failed on the first build that keeps the log while a base is missing, which is neither shown to be the cause nor ruled out. The other 22 runs on that code passed, 15 of them beside other tests.

A later series of 16 runs on one core, at load averages up to 120, passed too. Reading the path of the new primary, and thousands of seeds of the scenario `archive`, gave no cause.
The simulation lacks the S3 client and MinIO, which the test stops for about 45 s, so those remain the likeliest.
