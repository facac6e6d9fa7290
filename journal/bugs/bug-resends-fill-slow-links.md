# Copies of pending requests fill slow links inside a company

**Found by** an independent model that tested the core. The bug is open, and 0.2.0 has it too.

**How it shows.** Three nodes have links of 300 kB/s, and eight clients each send one put of 400 kB at a time. After about a minute, 0 to 6% of the links'
capacity commits, against 80% with one client. Writes commit within 8 s once the links recover.

**Cause.** A node sends every pending request again after 2 s without a logged one, and a client does so after its timeout. The leader replicates every copy.
That lengthens the wait, which causes more copies.

**Attempt.** We let the resend timeout grow with all pending bytes, up to 6 s. These are single runs of 150 s on a busy machine, and count their second half.

| Links, clients and `timeout_ms` | Before | With the attempt |
|---|---|---|
| 300 kB/s, 8, 10,000 | 0% | 9%, and 14% through a follower |
| 300 kB/s, 8, 60,000 | 0% | 14%, and 44% through a follower |
| 1.25 MB/s, 40, 10,000 | not run | 10% |

The rate still decayed, and a lost burst would wait three times as long on healthy links, so we undid it. A fix needs a leader that drops the copy of a
request which it has queued or proposed in its term. It would have to decode every message, including the compressed ones, and track each id. That was not built.

**Test.** `TestCopiesOfPendingRequestsDoNotFillASlowLink` is expected to fail. It measures 10%, and 21% with the attempt.
