# The webhook retried on a dead connection

**Found by** an independent model that checked the use of libraries.

**Symptom.** Each retry went into a silent HTTP/2 connection, although new ones worked.

**Cause.** A timeout resets only the stream, and the default transport sends no pings.

**Fix.** The sink uses the shared client with pings.

**Tests.** Those of `internal/platform/httpclient`.
