# A local cluster's dashboard got a port that browsers block

Found by one CI run of `test_delete_dialog_follows_a_hold_and_closes_with_its_page`: the page never showed a group, and the log had `api_address=...:10080`.

**Cause.** `cluster up` drew its first port from 10,000 to 30,000. Chromium refuses port 10080 with `ERR_UNSAFE_PORT`. That hit about one cluster in 20,000.

**Fix.** The range begins above that port, the highest that browsers block.

**Test.** None: the port is random, and no option sets it. The harness's Chromium gave that error for port 10080, and only a refused connection for 10081.
