# A leader of 0.2.0 ignored a copied ledger

**Found by** an independent model that tested [the mark on copies](bug-copied-ledger-outvotes-a-correct-one.md). No release has this bug.

**Symptom.** During an upgrade, one node of three was down and one had a fresh copy of the ledger. The leader ran 0.2.0 with a wrong build of a
contract. When their results differed, only the correct node stopped, and the leader kept answering.

**Cause.** A marked report read as digest 0 in 0.2.0, so that it would not support its source. Digest 0 opposes nothing either, and several
such reports could form a majority for it.

**Fix.** The mark is now a prefix, and the report that 0.2.0 keeps has the real digest.

**Cost.** While a node of 0.2.0 leads, a copy is a second vote for its source, as in that release. Its messages cannot express a vote that
only opposes.

**Test.** `TestSecondReleaseReadsTheDigestOfACopy` replaces a test that required digest 0.
