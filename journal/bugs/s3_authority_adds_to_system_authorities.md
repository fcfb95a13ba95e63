# The S3 client trusted every public authority although `authority` was set

**How it showed.** A model tester saw lookups in `/etc/ssl/certs` with `strace`.

**Cause.** libcurl has a built-in directory of authorities besides the file that the setting replaces.

**Fix.** The setting also clears that directory. A deployment whose file lacks the server's authority now fails to connect.

**Test.** `test_authority_replaces_those_of_the_system`.
