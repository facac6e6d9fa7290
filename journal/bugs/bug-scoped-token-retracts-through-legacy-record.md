# A scoped token retracted a movement through a record of an old format

Found by an independent model that tested the clients. A token without `retract` put a cancellation of format 2 under `import/CONTAINER/`. The next
import, by an unscoped token, converted it to a fact without a limit and retracted the movement.

**Cause.** `AuthorizeRecord` protected four prefixes, but the conversion also reads `import/` and `import-alias/`.

**Fix.** It protects every record that an import reads. Under `import/` those are the keys with a container's marking and a digest, so an
application keeps keys such as `import/booking/17`. A record that was stored before the fix cannot be told from a real one.

**Test.** `TestLimitedCredentialWritesNoRecordThatALaterImportRuns`.
