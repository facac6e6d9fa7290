# A scoped token could not write keys such as import/2027/01/declaration-17

**Found by** an independent model that tested the fixes of access control.

**Cause.** A regression of the protection of an import's records. Any short text of digits and capital letters is a valid marking.

**Fix.** A protected key under `import/` also has the 24 hexadecimal digits that every release puts after the container. The conversion of old
records ignores every other key.

**Tests.** `TestLimitedCredentialWritesNoRecordThatALaterImportRuns`, `TestImportIgnoresARecordThatAScopedCredentialCanWrite`.
