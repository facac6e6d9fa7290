# One write of a participant made a voter's approvals wait for its whole debt

**Found by** an independent model that tested the ordering between companies.

**How it showed.** Each voter had a debt of 77 s. After one registration by a participant, the first approval of a higher quota took 70 s.

**Cause.** A relay attached batches whatever its debt was. The carrier waited for the quota, and the approval had the next number.

**Fix.** A relay attaches only at a debt at which it would also admit its own requests. The debt includes the requests that are on their way through
the log, which an attachment could otherwise follow unseen. A stricter first version [starved the
participants](bug-busy-voters-starve-participants.md).

**Tests.** `simulation.TestRelayedBatchDoesNotMakeGovernanceWaitForTheQuota`.
