# The recognition of repeated live reports leaked details

**Found by** an independent model that tested the custody fixes of the draft of rule version 3. No release has run this code by default.

**Symptoms.**

- A company that had declined an offer saw from the public nonce whether the handoff to a competitor had the same details.
- A remark behind a repeated handoff in one request was encrypted for that handoff's receiver, and a valid gate-out was rejected.
- A report that had made or answered an offer could be repeated, and so could the other party's report of a handoff with details.

**Cause.** To let the contract compare details that it cannot read, the node derived their nonce from them. The forecast ran on plain details,
and so computed another fingerprint than the contract. Two companies' nonces never matched. Unanswered offers shared a row with transfers, which
the contract overwrote without reading it if the container had been idle.

**Fix.** Every nonce is random again. The contract compares only the giver, the receiver and the event time, which are public, so encryption cannot
change an outcome. It stores a time only when custody moves, taking that of an accepted offer from the offer's own row, and it always reads
before it writes. Adding the other party to the derived nonce was rejected: the two companies' reports would still differ, and confidentiality
would depend on which fields the derivation covers.

**Cost.** This rejected distinct transfers of one second, so [the rule was narrowed](bug-distinct-transfers-of-one-second-rejected.md).

**Tests.** `TestLiveReportIsNotRepeatedAfterARoundOfThreeCompanies`, `TestBothReportsOfAnAcceptedTransferAreNotRepeated`,
`TestOnlyTheRepetitionOfAStandingLiveReportIsRejected`. On seeded sequences, `TestLiveReportsAndForecastsFollowTheModelOnRandomSequences` checks
outcomes and readers on real nodes, and `TestForecastEqualsTheOutcomeOfEncryptedOperations` compares the forecast with the contract.
