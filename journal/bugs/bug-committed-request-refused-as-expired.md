# The only attempt of a committed request was refused as expired

**Found by:** an independent model that tested the clients.

**Symptom:** With a window of 2 s, a follower deferred a remark in an outage, and was paused while the leader committed it. The
follower then answered "request id has expired", and the command printed that nothing was written.

**Cause:** A node does not await the id of a request that it is still preparing, so it missed the commit of the adopted copy. Its
own copy arrived after the id had expired. A node that skips log entries with a snapshot can miss a commit in the same way.

**Fix:** Once a deferral has been sent, the client gets only an error that the log has decided, and otherwise `PENDING`. The
refusal of such a request always passes through the log. A call that had a copy on its way during a reload also gets `PENDING` in
place of the expiry.

**Test:** `TestDeferredRequestGetsOnlyAnErrorThatTheLogHasDecided` and `TestCallIsPendingIfItsIDExpiredInSkippedLogEntries`.
