# A copied ledger outvoted a correct one

**Found by** a model that followed up an independent model's test of the storage.

**Symptom.** One node of three replayed its log with a wrong build of a contract, while the second lagged and the third was down. The
second copied the wrong ledger. When the third returned, the two outvoted it, and it replaced the only correct ledger.

**Cause.** The comparison counted a copy as independent evidence for its source.

**Fix.** A node creates `ledger/unconfirmed-copy` before it copies a ledger, and reports that mark with its digest. A digest has a majority only
if it keeps one after its marked voters are removed from the voter set. The mark is deleted when the ledger matches such a majority. The
example now ends as a dispute, in which no node answers and nothing is moved until an operator vouches for one.

We rejected storing the source's name, since copies of copies need no special case without it. We also rejected refusing the copy, which
leaves a company with one current ledger.

**Cost.** A difference that used to be repaired can now need an operator, if some nodes have been down ever since the copy. Examples are one
of three, two of five, or one of five after a restore (`TestCopiesOutvoteANodeThatDivergesAfterTheCopy` is expected to fail). A node of 0.2.0
does not mark its copies, and a leader of 0.2.0 [ignores the mark](bug-old-leader-ignores-a-copied-ledger.md). The wrong ledger
[still answers](../limits-without-a-fix.md) until another current one runs.

**Tests.** `TestCopyOfAnUnopposedStateCannotOutvoteTheThirdNode`, `TestCopyCountsAsAVoteOnceAMajorityHasMatchedIt`,
`TestCopiesDoNotCompleteAMajority`, `TestSecondReleaseReadsTheDigestOfACopy`.
