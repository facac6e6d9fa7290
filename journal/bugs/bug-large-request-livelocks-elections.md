# A large request never committed on a slow link inside a company

**Found by** an independent model that tested the limits.

**How it showed.** With 6 MB/s between a company's nodes, a private request of 12 MB was still pending after 45 s and 22 elections,
with either local engine. Other clients' writes failed meanwhile.

**Cause.** A request is one log entry and one message, and a connection has one queue. The heartbeats waited behind the entry, so the
followers elected a leader that lacked it, and the leader saw no quorum. A forwarded request likewise delayed the follower's replies.

**Fix.** The mesh reports every 50 ms that bytes of a slow message are arriving. A leader counts that as contact with the follower. A follower
postpones its election, and sends a heartbeat reply for round 0, which postpones the leader's quorum check and retransmission. Reads rest
on answered rounds, not on time, and round 0 confirms none. No format changes: 0.2.0 ignores such a reply, so the fix
needs the leader and a quorum to be upgraded.

A leader whose own link is nearly dead must still be replaced, so either end waits at most 5 s for one message. That timeout doubles each time it
expires. It returns to 5 s once no message has been slow for one timeout, or for up to four after a long transfer.

An independent model that tested the core found two regressions in the first version. The leader's wait had no limit, so forwarded
requests kept a leader with 100 kB/s links for 125 s without a commit. And the timeout never fell, so three separate episodes stopped writes
for 5, 10 and 20 s.

The request was also resent every 2 s, and each copy occupied the links again. That interval now grows by 1 s for each 512 KiB and
copy, unless a later request has overtaken it.

**Rejected.** Interleaving the fragments of messages, or a second connection for heartbeats, changes the protocol and the order of
heartbeats and appends.

**Costs.**

- A leader with a nearly dead link that is sending a large message is replaced after 5 s or more, instead of 0.5 s.
- A slow leader whose messages each take under 5 s [keeps its role](bug-slow-leader-keeps-its-role.md) (0.2.0: about 1 s).
- A follower that cannot keep up reports ready more often.
- A transfer of over 5 s still causes elections until the timeout has grown: 12 MB at 1.5 MB/s took one, and about 30 s.
- Progress shows once per TLS record of 16 KiB, so a link below about 40 kB/s does not benefit.
- The delays measured during the transfer can cause an orderly leadership transfer afterwards.
- A large request that an otherwise idle leader has dropped is resent later, after up to 34 s.

**Tests.** `e2e.TestLargeRequestCommitsOnSlowLinksInsideACompany`, those in `companylog/partial_message_test.go`,
`transport.TestProgressIsReportedOnlyWhileBytesOfASlowFrameArrive` and `service.TestLargeRequestIsSentAgainOnlyAfterItsTransferTime`.
