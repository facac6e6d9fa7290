# A scoped token retracted a movement through a record of an old format

Found by an independent model that tested the clients. A token without `retract` put a cancellation of format 2 under `import/CONTAINER/`. The next
import, by an unscoped token, converted it to a fact without a limit and retracted the movement.

**Cause.** `AuthorizeRecord` protected four prefixes, but the conversion also reads `import/` and `import-alias/`.

**Fix.** It protects every record that an import reads. Under `import/` those are the keys with a container's marking and a digest, so an
application keeps keys such as `import/booking/17`.

A record that was stored before the upgrade cannot be told from a real one, so a move's record of format 1 or 2 no longer causes an operation by itself.
A row or a decision since must state it, under a credential that has it. A forged index [causes none either](bug-import-trusts-index-from-before-0.4.0.md).

**Cost.** An amendment that 0.3.0 or earlier left unfinished runs only with its own file, and no longer with an earlier file of its move.

**Tests.** `TestLimitedCredentialWritesNoRecordThatALaterImportRuns`, `TestRecordThatWasForgedBeforeTheUpgradeRetractsNothing`,
`TestUnfinishedAmendmentInARecordOfFormat2RunsOnlyIfItIsImportedAgain`.

A tester then [replaced the position in a real record](bug-import-forged-position-redirects-correction.md).
