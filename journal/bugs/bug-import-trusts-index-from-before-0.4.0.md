# An import trusted an index that a scoped token had written before 0.4.0

**Found by** an independent model that read the fix for [forged move records](bug-scoped-token-retracts-through-legacy-record.md).

**Symptom.** Under 0.3.0, a token without `retract` put `import-index/CONTAINER/0` with a discarded fact that was bound to a real movement. After the
upgrade, an unrelated import retracted that movement. We reproduced it with both programs.

**Cause.** The importer trusted every record under its prefixes, also those from before the release that protects them.

**A wrong guess.** We had taken this for unfixable, because a forged page has the bytes of an interrupted import of 0.4.0. But 0.4.0 already denies those keys
to a token with a list of operations, and every release with scopes protects waiting records. Only 0.3.0 and earlier allowed the forgery, and they wrote no index,
fact or source themselves. Each private entry has the version of the company's rules, which is 5 from the first log entry of 0.4.0 on.

**Fix.** An operation needs, for each fact of its move, a record under `import-fact/` from rules 5 or later. An import of 0.4.0 can have rewritten the page, but never
that record. Otherwise the move is held as `not_authorized`, until a decision writes the record. `--discard` of such a fact withdraws nothing, because our first
version printed a command that completed the forgery. A pending operation in an older head is dropped, and an older source is refused.

A tester then passed that check with the ID of another container's fact, and with the mark of a converted move record, which needs no record of its own.
An index with such an ID is now refused, and a page from before 0.4.0 loses that mark.

Once an import of 0.4.0 has rewritten the page, a fact with that mark has the bytes of a true conversion. [Its entry is then checked](bug-import-forged-position-redirects-correction.md).

**Cost.** An operation for an earlier import's fact reads that fact's record once, so it needs the archive if that holds the record. A move whose records a user has deleted is held. A decision that 0.4.0 stored
about a move of 0.3.0 must be repeated if its operation is still unsent. What an import of 0.4.0 has already done with such a record stays, also a source that it has extended.

**Tests.** `TestIndexThatWasForgedBeforeTheUpgradeRetractsNothing`, `TestRecordsFromBeforeRelease040CauseNoOperation`, `TestSourceFromBeforeRelease040IsRefused`,
`TestIndexWithAFactOfAnotherContainerIsRefused`,
`TestDecisionAboutAFactWithoutARecord`.
