# A rejected handoff row chose the receiver of a load

Found by an independent model that tested the importer's fixes. A later COARRI load went to that receiver, against `--to`.

**Cause.** The message joined any handoff row of its instant, and the row named the receiver.

**Fix.** A rejected row without an entry joins no message until a request repeats it. A row that contradicts the message's `--to` holds the load.

**Tests.** `TestLoadIgnoresRejectedAndDiscardedReports`.
