# A revoked token's unread REST responses stayed open

**Found by** an independent model that tested the fixes of the memory limits.

**How it showed.** Two unread pages of an audit kept both audit slots after the revocation, and the token could still read them.

**Cause.** The revocation ended the request's context, which does not interrupt a blocked write.

**Fix.** A second later it also sets the write deadline.

**Test.** `server.TestRevocationEndsAnUnreadRESTWatch`.
