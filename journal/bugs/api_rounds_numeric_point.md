# The API read the point 3.1840 as 3.184

Found by an independent model tester: `api_rounds_numeric_point`.

**How it showed.** `{"at": 2.40}` rolled production back to point 2.4, with status 200.

**Cause.** Every JSON number was parsed as a double and printed again.

**Fix.** A number that is not an integer is refused, with the advice to quote it. No argument takes a fraction without a unit.

**Test.** `ApiServerTest.AnUnquotedPointIsRefused`. **Cost.** Scripts that sent unquoted points, against the manual, must quote them.
