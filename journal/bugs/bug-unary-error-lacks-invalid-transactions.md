# The error of a unary gRPC `Submit` had no `invalid_transactions`

**Found by** an independent model that tested the clients.

**Symptom.** A denial is final only if it has that field, so a client of the unary method could never recognize one.

**Cause.** Only REST and Multiplex sent the message `Error`.

**Fix.** The status details hold it. They travel in the trailers, which some clients limit to 8 KiB, so the list ends after 2 KiB.

**Test.** `TestUnaryErrorNamesItsInvalidTransactions`.

**A regression.** An independent model that tested the fix found trailers of over 8 KiB for a token with 100 prefixes, because each copy of the denial listed them all.
The list now ends after 200 bytes (`TestDenialOfAKeyHasABoundedSize`).
