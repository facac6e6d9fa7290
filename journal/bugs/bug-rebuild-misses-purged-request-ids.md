# A rebuild could miss request ids that its source had purged

**Found by.** An independent model that read the repair of the storage.

**Symptom.** With a source that lacked one id which had expired there, but not yet in the rebuilt flush, the rebuild succeeded. A
retry could then run twice. We showed it in a test, not with processes.

**Cause.** A run that still held an older id counted as proof that nothing in it had been purged. Merges purge single tables of a
run.

**Fix.** That proof is removed. A proof for each table would be wrong too, since a dropped table leaves no trace. The counts of
ids still prove completeness. For ids from before the counts, a node now refuses in more cases.

**Test.** `TestRebuildIsRefusedIfItsSourceHasPurgedPartOfARun`. The needless refusal is shown by
`TestUncountedIDsAreTakenFromANodeThatHasExpiredButNotPurgedThem`, which is expected to fail.
