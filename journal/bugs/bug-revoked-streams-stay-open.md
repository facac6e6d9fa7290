# A revoked token's idle streams stayed open

**Found by** an independent model that tested access and limits.

**How it showed.** A token held all 65,536 calls of a node with idle streams. After its revocation none ended, so the administrator stayed locked out.

**Cause.** A stream checked its credential only when a message arrived or a page was sent. A watch for a future position, a unary call whose request never
arrives, and an audit over HTTP never checked again.

**Fix.** Every gRPC call and every HTTP `GET` checks its credential once a second. A unary call whose request has arrived, and a `POST`, run to their end, because
an error would claim that nothing was written. They are bounded by their timeouts.

**Cost.** One timer for each call.

**Test.** `server.TestRevocationEndsIdleCalls`.
