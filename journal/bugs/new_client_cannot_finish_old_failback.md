# A newer client's error on an older appliance named no version

Found by an independent model tester: `new_client_cannot_finish_old_failback`.

**How it showed.** After installing 0.4.0, `failback` against running 0.3.0 daemons failed with an unknown argument that the operator had not typed.

**Cause.** The client adds arguments of its own, and never compared versions.

**Fix.** After an invalid argument, the client asks for the appliance's version, and names both if they differ. The upgrade steps say to finish restores before
installing the package. No code was added to speak the old API.

**Test.** `test_client_version.py`. **Cost.** One request after such an error.
