# The limit on cancelled writes refused calls that write nothing

**Found by** an independent model that tested [that limit](bug-cancelled-writes-accumulate.md), which caused the bug.

**How it showed.** After 3,000 cancellations in an outage, a dry run of an import and the retry of a committed request got `RESOURCE_EXHAUSTED`.

**Cause.** The check ignored `dry_run`, and precedes the lookup of the request id.

**Fix.** A dry run is again subject only to the limit on open calls. The retry is [still refused](../limits-without-a-fix.md). The limit stays, because a node without it refused governance.

**Test.** `TestConnectionWithAnImportKeepsHandlersForPrivateWrites`.
