# A token with only a prefix stored an import source

Found by an independent model that tested the clients. The manual says that no scoped token can, and the source applied to other credentials' imports.

**Cause.** Two checks tested only the list of operations.

**Fix.** `AuthorizeRecord` applies to every scope, and the check for sources and decisions now uses it. Changing the manual was the alternative, since
such a token gains no operation, but operators may have relied on it.

**Test.** `TestLimitedCredentialWritesNoRecordThatALaterImportRuns`.
