# A false shared time extended the lifetime of offers and proposals

**Found by** a review of the documented limits, which made it a known issue.

**Symptom.** A reversal was proposed while the shared time was 60 days ahead. After `correct-time`, it could be confirmed for 90 days
instead of 30. An offer blocked its container for that much longer too.

**Cause.** The stored expiry is the commit time plus the lifetime, and a time correction left it alone.

**Fix.** Under rule version 3, each later correction lowers an expiry to the corrected time plus the lifetime. The contract, the API, histories
and both verifiers compute that from the configuration, so no row, key or output changes. An upgrade applies it to earlier corrections too.
Ending all such offers at once was rejected, because a correction by a minute would then end every offer of that minute.

**Cost.** A row does not say whether its sender chose the expiry. An `offer_expiry` within 7 days after the false time is therefore lowered too,
by at most the size of the correction, and never to under 7 days after it. A flag in the row would have changed the state of existing ledgers of version 3.
A correction that version 2 enacted still omits the later entries of its own slot.

**Tests.** `TestLifetimesStartNoLaterThanTheCorrectedTime` and `TestProposalFromAFalseSharedTimeKeepsItsLifetime`, which still fails under version 2.
