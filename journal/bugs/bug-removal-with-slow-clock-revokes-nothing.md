# A removal under a slow clock revoked no certificate

**Found by** an independent model that read the core.

**Symptom and cause.** A removal revokes the node's certificates from before its time, which was the leader's wall clock.
If that was behind the certificate's issue time, the removed node could still exchange messages, though it could copy no ledger.

**Fix.** A company's certificates are issued together. If the leader's clock is before its own certificate's issue time,
the removal is dated one second after that issue. A certificate that was issued later than both remains valid for messages.

**Test.** `companylog.TestRemovalRevokesACertificateThatIsAheadOfTheLeadersClock`.
