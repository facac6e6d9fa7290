# A correction and a disclosure that overtook each other could leave the recipient without the event

**Found by** an independent model that tested the custody fixes.

**Symptom.** The later one's node sent the missing key afterwards. The recipient never got it if that node stopped, or if the sender's
allowance was used up, which those further disclosures did themselves. Concurrent disclosures could also give an event over 100 readers,
after which it took no default correction.

**Cause.** Both were prepared for a state that the contract did not check, and the repair was only in the memory of one node.

**Fix.** Under rule version 5 the contract counts the corrections and the disclosures of each entry, and an operation carries limits for
those counts. A default correction admits no further disclosure of its event. A disclosure admits no further correction, and as many
disclosures as there is room for readers. The overtaken one is `readers_changed`, so nothing is left to repair. The counts belong to an
entry and not to a container, because a holder could otherwise block the others' corrections with disclosures of its own entries.

**Not chosen.** A pending row for the repair would let both commit. The contract cannot tell which recipients are true readers, so it could
not bound the repair's entries, and a liar could flood a history with them.

**Cost.** One of two such concurrent requests must be sent again. The rejected disclosure holds its keys, for the recipient that its sender
named. Each corrected or disclosed entry has a row of about 25 bytes.

**Tests.** `TestOvertakenOperationCommitsOnlyWithItsPresentReaders`, `TestReadersOfOneEventStayWithinTheLimitOfAGrant`,
`TestRecipientReadsACorrectionThatIsConcurrentWithItsDisclosure`. The tests of rule version 4 stay expected failures.
