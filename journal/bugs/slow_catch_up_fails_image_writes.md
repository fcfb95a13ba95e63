# A slow catch-up made writes to a test image fail

Found by the fault checker on a site that was short of CPU.

**How it showed.** While a stream's only backup was catching up, writes to a test image waited for 60 s and got EIO.

**Cause.** Image writes wait for room in each backup's pipeline, and ended the session of one outside the set only after 3 s without any
progress. A queue of writes could therefore wait for up to 3 s per write.

**Fix.** The session also ends when a write has waited for 15 s since its arrival.

**Test.** `ImageWriteDelayTest`, which shows this mechanism with 3,000 writers. The checker's own run was not repeated.

**Cost.** Such a backup starts the transfer of that overlay again.
