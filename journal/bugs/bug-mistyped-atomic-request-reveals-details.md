# An atomic request with a mistyped confirmation or disclosure kept its usual readers

**Found by** an independent model that tested atomic requests.

**Symptom.** The giver decrypted an aborted movement, if the obstacle was a confirmation with a mistyped container or reference, or a
disclosure to a non-member.

**Cause.** `pinObstacle` did not count those obstacles as permanent, and `prepareDisclosure` returned for a non-member before it
refused an atomic request.

**Fix.** The refusal comes first. A confirmation for a container that was never registered is a permanent obstacle, because no existing
entry can be its proposal.

**Open.** A reference beyond the chain can become a proposal, and an annulled container keeps its proposals and can be registered again.
Such a request may commit, so it keeps its readers.

**Tests.** `TestAtomicRequestWithADisclosureToANonMemberIsRefused`, `TestRequestThatAnUnregisteredContainerAbortsReachesNoGiver`.
Expected to fail: `TestRequestThatAReferenceBeyondTheChainAbortsReachesNoGiver`.
