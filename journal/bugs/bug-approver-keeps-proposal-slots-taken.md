# An approver kept another company's proposal slots taken

**Found by:** a model that reviewed safety.

**Symptom:** A company that approved all 16 proposals of another kept them open after that company had withdrawn, so it could propose
nothing more in the epoch.

**Cause:** A proposal counted toward its proposer until its last approval was withdrawn.

**Fix:** From rule version 3 on, a proposal whose proposer withdraws passes to its first approver that has a free slot, and closes if there
is none. Always closing it was rejected, because a liar could then propose a change first and discard the others' approvals.

**Test:** `TestApproverCannotKeepAnotherCompanyAtItsProposalLimit`, which is expected to fail under rule version 2.
