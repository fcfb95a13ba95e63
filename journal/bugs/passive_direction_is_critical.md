# The passive direction of a healthy group was critical

**Symptom.** `group status --direction reverse` had the health `critical` while the group was `ok`, and claimed that a failover was impossible.

**Cause.** The health needs a known lag and a possible failover. A passive direction offers no new points, so it has neither.

**Fix.** The status has `passive` if the direction is a standby and the other one confirms that it is active. An activation, a takeover or an outdated
recovery report clears it. The health is then `unknown`, except in a site conflict, and the first reason names the other direction.

**Rejected.** With `ok` for a passive direction without faults, a monitor that still queries it after a switchover would miss every fault of the active one.
`warning` would understate those faults too. The pair exchange could carry the active direction's health, but only if each exchange built a whole status.

**Tests.** `test_passive_direction_of_a_healthy_group_is_not_critical`, `PassiveDirectionStatusTest`.
