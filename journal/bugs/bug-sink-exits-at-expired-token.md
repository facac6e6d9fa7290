# A sink exited for good if its token expired before it was renewed

**Found by** an independent model that read the sinks.

**Cause.** `UNAUTHENTICATED` counted as permanent, although the client reloads its profile and `token_file`.

**Fix.** Both sinks log it and retry. At their start it still ends them.

**Cost.** A sink whose token is revoked keeps running, with a warning every 30 s.

**Test.** `TestSinkGoesOnWithFullPagesAfterARestartOrAnExpiredToken`. We also ran both sinks with a token that expired and was replaced 7 s later.
