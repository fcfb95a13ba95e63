# The splitter's exit timer could use a destroyed logger

Found by ThreadSanitizer, once, in `test_stop_with_a_hung_write_detaches_and_exits`.

**Cause.** Hung storage resumed just as the timer expired, so the main thread destroyed spdlog's registry while the timer's thread logged.

**Fix.** The thread owns a reference to the logger.

**Test.** The same one under ThreadSanitizer, which hits the race only by chance. There is no cost.
