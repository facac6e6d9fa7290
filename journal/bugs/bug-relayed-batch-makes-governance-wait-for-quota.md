# One write of a participant made a voter's approvals wait for its whole debt

**Found by** an independent model that tested the ordering between companies.

**How it showed.** Each voter had a debt of 77 s. After one registration by a participant, the first approval of a higher quota took 70 s.

**Cause.** A relay attached batches whatever its debt was. The carrier waited for the quota, and the approval had the next number.

**Fix.** A relay attaches only if the carrier would be ordered at once, or soon after own batches that wait already. The second case keeps a relay at
its quota from starving participants. The debt includes the requests that are on their way through the log; without that, a busy participant would win
the race against a large request about every other time.

**Tests.** `simulation.TestRelayedBatchDoesNotMakeGovernanceWaitForTheQuota`.
