# The dashboard understated a loss, and acted on old state

Found by an independent model tester.

## Symptom

The failover's dialog and question did not say how old the point was, or that a silent host held back replicated writes. A
repeated failover reported the current time. A dialog survived Back and acted on another group, and missed a hold or a link cut
that came after it opened. A timeout of the other site was shown as a dead appliance. Trimmed points kept their buttons.

## Cause

A dialog was a snapshot of the page at the click, and every failed request counted as the loss of the appliance.

## Fix

Dialogs read the current status while they are open, name their group, and close with their page. The question and the dialog give
the latest point's age and name a silent host. A timeout concerns only its own query. An unknown state, a trimmed selection and a
used link are shown as such, and stepping visits kept points.

The result has `point_age_seconds`, and warns of newer bookmarks. A repeated failover reports the first one's point.

## Test

Six tests: those of the dialog's age, an old dialog and a lost reply in `test_dashboard_failover.py`, of the delete dialog and a trimmed
selection in `test_dashboard_operations.py`, and of one site's timeout in `test_dashboard.py`. Also
`test_failover_question_states_the_age_and_what_a_silent_host_holds_back`.

## Cost

Two more reads before the question.
