# A participant stayed with relay nodes that were cut off from their companies

**Found by** an independent model that tested the ordering between companies.

**How it showed.** With one such node in each voter, its write stayed `PENDING` and it got no entry, while all voters committed.

**Cause.** Such a node answered heartbeats from its old view, and the participant changed only the company, never the node.

**Fix.** A node that recovers, stops or has had no leader for 2 s closes its participants' connections, and refuses new ones. A check at the
participant would miss an idle one, which has no timeout. A node that lies about its leader is in one of the f faulty companies.

**Tests.** `transport.TestParticipantLeavesARelayNodeThatIsCutOffFromItsCompany`.
