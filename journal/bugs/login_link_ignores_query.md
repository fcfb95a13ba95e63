# `POST /v1/login-links?read_only=true` made an admin link

Found by an independent model tester: `login_link_ignores_query`.

**Cause.** This path parsed its body itself and never looked at the query.

**Fix.** It decodes its arguments as the operations do, and refuses anything but `read_only` as `true` or `false`.

**Test.** `ApiServerTest.ALoginLinkTakesItsFlagLikeOtherOperations`. **Cost.** None.
