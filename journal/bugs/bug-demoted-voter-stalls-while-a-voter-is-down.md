# A demoted voter's large batch waited for every voter

**Found by** an independent model that tested the ordering between companies.

**How it showed.** A request of 206 KB that was pending at the demotion, and all later ones, stayed `PENDING` while one voter was down.

**Cause.** Relays discarded a batch above 128 KiB while their byte quota was binding, and batches run in order.

**Fix.** They attach it. The sender gives it to one relay at a time, and allows for the byte quota in its timeout, so that the usual retransmission to
2, 4 and 8 relays does not delay them all.

The relay's own batches then waited behind the attachment, which is [fixed too](bug-lowered-quota-blocks-relayed-batches.md).

**Tests.** `simulation.TestOneRelayTakesTheLargeBatchOfADemotedVoterWhileAVoterIsDown`.
