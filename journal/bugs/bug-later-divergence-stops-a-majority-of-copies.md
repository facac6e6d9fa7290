# One wrong node stopped a majority of copied ledgers

**Found by** an independent model that tested [the mark on copies](bug-copied-ledger-outvotes-a-correct-one.md).

**Symptom.** Three nodes of five had copied the ledger of the fourth while the fifth was down. When one of them then diverged, all four stopped answering.

**Cause.** A copy added no vote until the fifth node had matched it, although it had executed the later entries itself.

**Fix.** The leader records the range in which each process has matched its comparisons. Copies outvote a node that has matched within their ranges, and
that has executed no earlier entry again. Only that node gets the verdict of a majority, so the copies keep their marks. No message changes.

**Limit.** A node that diverges before this leader has seen it match, as across an election, looks like one that has the only right ledger. That is a dispute, as before.

**Tests.** `companylog.TestCopiesOutvoteANodeThatDivergesAfterTheCopy`, `TestCopiesOutvoteANodeThatRestartsWithAnotherContract` and
`TestCopiesOutvoteNoNodeThatHasNeverMatchedThem`.
