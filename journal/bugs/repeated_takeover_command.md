# A repeated `group takeover` omits its choice, or makes another one

**Found by** a model tester.

**Symptom.** A command that was retried after a coordinator's crash exited with 0, while both sites accepted writes. At the other site, the repetition of an old request decided a later conflict.

**Cause.** Both sites logged the command in one transaction, and executed the choice in another. One then skipped the choice on a repetition, and the other always ran it.

**Fix.** The choice is in the transaction that logs the command. The recovery site rejects the hosts' writes in it. The source site stores `chosen_takeover_id`, and each attempt sends
that until the takeover is resolved. The command fails if the opposite choice has won meanwhile.

**Cost.** None.

**Test.** `test_repeated_request_does_not_decide_a_later_conflict`, and the scenario `takeover_vote`.
