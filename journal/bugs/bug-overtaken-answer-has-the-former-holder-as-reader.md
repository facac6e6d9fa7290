# An overtaken answer had the former holder as its reader

**Found by** an independent model that read the custody fixes.

**Symptom.** The node encrypts an `accept` or a `decline` for the holder that made the offer. If a cancellation, a transfer and the next holder's
offer overtook it, it answered that offer, although only the former holder could read it.

**Cause.** Unlike for a `receive`, the node did not name the holder in the operation.

**Fix.** Under rule version 3 the node sets `company`, and a new presence bit which says that the operation answers an offer. Rule version 2 keeps
the fault, because both conditions that it has are worse. `company` alone would accept a request of that company if the sender has become the holder
meanwhile, which moves custody without consent. `expected_version` would reject an acceptance whenever the giver's gate-out overtakes it.

**Tests.** `TestAnswerToAnOfferAnswersNoRequest`, and the cases that start with "answer" in `TestFixesOfRuleVersion3` and
`TestOperationsArePreparedForTheStateInWhichTheyRun`. `TestRuleVersion2LacksTheFixesOfVersion3` shows the fault under version 2.
