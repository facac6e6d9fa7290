# The Go SDK restarted a slow upload until its timeout

**Found by:** an independent model that tested the clients.

**Symptom:** Behind an uplink of 64 kB/s, `nerova record put` of 1 MB sent 1.9 MB and ended as pending after 30 s, although one
upload takes 16 s.

**Cause:** Only received bytes ended a silence, and the ping waited behind the upload. The SDK reconnected after 0.75, 1.5, 3, 6
and 12 s.

**Fix:** While a connection keeps delivering an incomplete message, the node answers the delayed ping every 200 ms, on each
Multiplex stream that has pinged before and whose receiver is waiting. That also covers the upload of an import. Counting the
client's written or acknowledged bytes was rejected, because the kernel of a paused node acknowledges them too.

**Test:** `TestNodeIsNotSilentDuringASlowUpload`.
