# The dashboard of a large site

## Problem

Failing over six groups took 35 clicks. Every open page fetched the full status of all groups every 2 s, about 2 kB each, and put each row into the DOM.

## Lists

| Option | Decision |
|---|---|
| Filter and page in `group.list` | Rejected without building it. The order and the totals need every status anyway, so it saves the coordinators nothing, and each keystroke would cost a listing. |
| A cached summary; the browser filters and pages | Chosen. An appliance lists at most once in 2 s per summary, however many pages are open. |

A page also lengthens each query's interval with the size of its result, to 64 kB/s, up to 15 s. [Performance](../docs/performance.md#dashboard) has the figures.
The earlier dashboard was not measured at that size.

The first version of the benchmark timed renders with the wall clock, and got 50 to 200 ms at a load average of 190. The thread's CPU time showed under 5% of a core.

## Failing over several groups

| Option | Decision |
|---|---|
| One request per group from the browser | Rejected without building it. A browser has six connections, which polling shares, and a closed tab would leave the site half failed over. |
| `POST /v1/failovers` | Chosen. Each element passes through the code of a single request, so roles, plans, operation ids and events are the same. |

It now takes three clicks and one typed confirmation. Each element has its own arguments, because the dialog sends the point that each plan showed, and `force` only where a plan named clients.

## Messages

The server's messages serve logs and the command line too, so the browser reformats them: `key=value` pairs, sizes, times and commands. A second set of messages would go out of date.
The first version assumed that quoted text is escaped, and rewrote a user's text that contained a quote. Everything from the first quote to the last is now left unchanged.

## Refused actions

A dry run for each button would multiply the polling. Buttons use a few rules on the status, and each dialog disables its submit button if the server refuses the plan.
`failover_ready` disables nothing, because a failover to an older point or without a host can still work. A rollback with connected clients is still refused only when it runs, because its plan does not list them.
