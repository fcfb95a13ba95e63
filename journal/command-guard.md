# One guard for destructive commands

## Problem

Independent model testers destroyed a held point with `bookmark delete`, and took PostgreSQL down with `failover --planned`,
a repeated `failover --at` and `image close`. None of these asked. The questions that did exist were written twice, in the
command line and in the dashboard, mostly from the arguments alone: one promised to rebuild an only copy, one omitted a volume,
and one computed an age from the browser's clock.

## Options

| Option | Verdict |
|---|---|
| A check and a question per command | This is what had failed. API clients get neither. |
| The refusal is the question, as `keep_history` was | One request in the common case, but a dialog cannot show it without risking the change. |
| A dry run that returns a token, which the request must present | Every API script breaks, and a failover needs two requests in a disaster. The plan's text changes with each point. |
| A dry run, and a second evaluation in the request | Chosen. The request checks only what can refuse it, so an unplanned first failover does no added work. |

## Details

- The API needs `yes` only where the loss is a side effect. A request to fail over or to delete a group says what it does.
- A last hold needs confirmation even if its point is not trimmed yet. Otherwise a script would work in a test, and fail or lose
  the point a day later.
- `image close` does not ask, although an image can be the last pin of a trimmed point. Nobody declared that point worth
  keeping; the plan has a warning.
- Clients are fetched on demand. A list in every report would cost traffic all the time, and miss a client that has just connected.
- A silent recovery appliance counts as having no clients after 5 s, because attached devices have moved by then. A silent host
  refuses a planned failover instead: it could not be drained anyway, and could return with its clients during the drain.
- `rollback` and `failback` get no `--force`: a client would write its cache over the restore, or lose writes at the cutover.
- Not closed: a client can connect between the check and the commit. Closing that needs a lease on every export.
  The simulation showed a client that reconnects at random passing the check, so an empty sample after one with clients is repeated.
