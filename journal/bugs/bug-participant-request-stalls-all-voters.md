# Two requests of a participant blocked every voter for 50 s

**Found by** an independent model that tested the ordering between companies.

**How it showed.** Each had 8,000 governance calls, which cost 16 KiB each. 4,000 registrations did the same to a relay with a quota of 100.

**Cause.** A relay attached a batch of any cost, and its own later batches waited for that debt.

**Fix.** A relay attaches no batch that costs over 2 s of its quota, except a former voter's. A participant refuses a request that fewer than f + 1
voters would attach, and its leader puts no more than that into one log entry, and so into one batch.

**Rejected.** A lower price for attachments would make the voters of 0.4.0 disagree on which blocks are due. A limit in apply would depend on custom
contracts' costs, which a node may lack. **Cost.** A costlier batch that 0.4.0 has logged, or that precedes a lowering of the voters' quotas, waits
until one voter's quota is raised; the status names the value.

**Tests.** `agent.TestRelayAttachesACostlyBatchOnlyForADemotedVoter`, `simulation.TestParticipantRefusesARequestThatWouldBlockItsRelay` and
`simulation.TestConcurrentRequestsOfAParticipantFormNoBatchThatRelaysRefuse`.
