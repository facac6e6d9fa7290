# An atomic request that was known to abort kept its readers

**Found by** an independent model that tested the custody fixes.

**Symptom.** If the only obstacle was an agreement, `registration_limit`, or a confirmation that was blocked, had expired, or named an
annulled container or a position beyond the chain, the giver read the request's aborted movements.

**Cause.** A node removes the readers only together with a condition under which the request cannot commit. Those operations took none, and
the contract checked that of a registration before the limit, which hid the true code.

**Fix.** Under rule version 5 every kind takes `IsRejectionExpected`, and the contract checks it after everything else. The node sets it on
any predicted obstacle, with no list of cases.

**Cost.** A request whose obstacle ends before its commit is `readers_changed`, and must be sent again.

**Tests.** `TestRequestThatABlockedConfirmationAbortsReachesNoGiver`, `TestRequestThatAReferenceBeyondTheChainAbortsReachesNoGiver`,
`TestRequestThatAnAgreementOrTheRegistrationLimitAbortsReachesNoGiver`. They are expected to fail under rule version 4.
