# The dashboard's cookie gave its session to other ports

A stated limit of the manual, which a model tester listed as a bug.

**Symptom.** A browser that visited any HTTPS server under an appliance's host name sent it the cookie, which was an admin's whole session.

**Cause.** Cookies ignore ports.

**Fix.** The cookie opens only the dashboard's files. An API request also needs a second secret in a header. The sign-in passes it in its redirection, and the page keeps it in
`localStorage`, which is per port. The two secrets are independent, so neither the cookie nor an entry of the browser's history suffices. A cookie with a secret `Path` was rejected: the prefix `__Host-` forbids it.

**Test.** `CookieWithoutItsKeyOpensOnlyTheDashboardFiles`, and every test of the dashboard.

**Cost.** A session cannot open `/metrics` or `/v1/...` from the address bar. A tab that polls during a second sign-in can fall back to the sign-in page.
