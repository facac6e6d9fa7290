# A lowered quota blocked a participant's batch, and a demoted voter's batch delayed its relay

**Found by** independent models that tested the fixes of relays and role changes.

**Symptom.** A logged batch that cost over 2 s of every voter's quota waited until one was raised. A former voter's batch has no such limit, so its relay's
own writes waited for the quota: 28 s for 1,000 registrations under a quota of 100, and about 20 s for 4 MiB while a company was down.

**Cause.** The relay paid for an attachment at its own quota, which governance can lower after the batch was logged.

**Fix.** Under rule version 5 it pays at the default quota, or at its own if that is higher, and at most 2 s. A participant's request may cost 20,000 handoffs under any quota.
A carrier of a batch above 128 KiB [does not wait for a company that is down](bug-governance-waits-for-quota.md), under any version.

**Cost.** A voter with a lowered quota can fill the others' logs with invalid attachments at about the default rate. Execution skips them, and the chain does not hold them.

**Rejected.** Charging the relay nothing would lift that bound. Under version 4, voters that price a block differently would not agree on when to vote for it.

**Tests.** `simulation.TestCostlyBatchOfADemotedVoterDelaysNoRelay`, `TestBatchOfAParticipantCommitsAfterTheVotersLowerTheirQuotas` and
`TestLargeBatchOfADemotedVoterDelaysNoRelayWhileAVoterIsDown`.
