# A demoted voter with a batch of 4 MiB closed its own connections

**Found by** an independent model that tested the ordering between companies.

**How it showed.** It never committed a shared write again, and called all voters unreachable.

**Cause.** The dialer closed a connection whose queue would exceed 4 MiB, which one such frame does.

**Fix.** The dialer has its own limit of 16 MiB. Accepting one frame into an empty queue would not do, because the next heartbeat would close the
connection.

**Tests.** `transport.TestDialerSendsTheLargestBatchOfADemotedVoter` and `operations.TestConfidentialRequestOfNearlyTheLimitCommitsAfterADemotion`.
