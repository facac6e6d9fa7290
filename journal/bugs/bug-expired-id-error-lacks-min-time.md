# No node sent `min_request_id_time_ms`

**Found by:** an independent model that tested the clients.

**Symptom:** Every write of a client with a slow clock failed, because neither SDK learned how to date its ids. The tests of both
SDKs used fake nodes that set the field.

**Cause:** The conversion to a gRPC status dropped the typed error before the field was read from it. The lookup of a refused
request returned an expiry without the date.

**Fix:** The status carries an `Error` as its details, which REST and Multiplex copy, and which a unary gRPC client can read. It
landed together with the [fix of the false expiry](bug-committed-request-refused-as-expired.md), without which the SDKs would have
run a committed request again.

**Test:** `TestNoAttemptCommitsAfterAFinalError`, on real nodes.
