# A private receipt was refused while its anchor was in flight

**Found by** an independent model that requested receipts concurrently.

**Symptom.** In a healthy consortium, 12 of 89 calls of four clients failed with 503, "no certificate covers the entry yet". With 32 clients, 40 to 50% did.

**Cause.** Another request's anchor already followed the entry, so the node sent no batch of its own. It then waited only for the certificate of the
applied entries, which lacked that anchor's batch.

**Fix.** It proves the entry again after each new certificate, within the same 5 s. All 184 and 1,463 calls of the same runs then succeeded.

**Cost.** If the batch is stalled, the 503 comes after 5 s instead of at once, and the call repeats its search for each certificate until then.

**Test.** `TestPrivateReceiptWaitsForAnAnchorThatIsInFlight`.
