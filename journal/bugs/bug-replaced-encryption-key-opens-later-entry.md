# A replaced encryption key opened later entries

**Found by** an independent model that tested the global layer.

**Symptom.** A company was cut off while the receiver's key was replaced. Its next handoff committed in the new epoch, encrypted
for the old key.

**Cause.** The node encrypted with the configuration that it had last seen.

**Fix.** The node encrypts only within 2 s of sending an empty batch that came back certified, and only if no key replacement was
near approval then; otherwise it confirms after the request's arrival. Every company waits 2.2 s before it declares itself ready
for a new encryption key, so no such lease reaches into the new epoch. This relies on the rates of monotonic clocks, and on f + 1
companies that run this release.

A confirmation for every request was rejected, because it doubles the latency of each handoff. An epoch in the payload was
rejected, because a rejected entry keeps its ciphertext. Refusing requests during an outage would have stopped writes on links
with rounds above the timeout, so they are answered as pending and
[wait in the company log](bug-pending-custody-request-is-dropped.md). The first handoff after 2 s without one takes two rounds.

With 9 x 5 nodes on one 32-core machine at 44,000 writes a second, the handoffs' p99 was 63 to 174 ms before and 46 to 63 ms after
(three runs of 15 s each), so the lease has no cost that we could measure.

**Tests.** `TestReplacedEncryptionKeyOpensNoLaterRequest`.
