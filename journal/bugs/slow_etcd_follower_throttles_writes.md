# A slightly slow etcd member delayed synchronous writes

Found by an independent model tester (`test_slow_etcd_follower_throttles_writes.py`).

**Symptom.** A follower that lagged by under 250 ms delayed every synchronous or failed-over write of the appliances that used it.

**Cause.** An appliance changed its member only when a hedged read to another won, and that starts after 250 ms.

**Fix.** Once a second it also sends a read with a head start of 25 ms. If other members win four in a row, it changes and logs `etcd_member_slow`.
A shorter hedge for every read would change members at each stall of a busy machine. A slow leader delays all members, so no choice avoids it.

**Test.** `test_appliance_leaves_an_etcd_member_that_lags_by_less_than_the_hedge_delay`.

**Cost.** One etcd read per appliance and second.

The test failed in 2 of 6 runs while its proxies used Nagle's algorithm. That can delay the other members by 40 ms, which with the head start exceeds
the slow one's 60 ms. With `TCP_NODELAY`, 24 of 24 runs passed.
