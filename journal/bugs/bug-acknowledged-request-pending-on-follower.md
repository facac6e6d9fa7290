# A linearizable `GetRequest` called an acknowledged request pending

**Found by:** an independent model that followed up known leads.

**Symptom:** A follower that was cut off before the certificate reached it answered `PENDING`.

**Cause:** The leader acknowledges a shared write before the certificate is in the company log.

**Fix:** A linearizable read of a request that has run, but has no certificate after 5 s, fails with `UNAVAILABLE`. It costs a
second read index. Acknowledging only after the certificate's commit was rejected, since it would slow every shared write.

**Test:** `TestSharedRequestIsAnsweredOnlyAfterItsCertificate`.
