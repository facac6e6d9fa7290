# A correction and its disclosure made a node refuse their whole batch

**Found by** an independent model that read the clients.

**Symptom.** A request with a correction and then a disclosure of that event was refused with "split the request". An SDK merges its callers'
transactions, and cannot split a batch that is refused after it has timed out as `PENDING`, so the other transactions never ran.

**Cause.** An entry of the same request has no index or key yet, so the disclosure could not include it.

**Fix.** The node encrypts that entry for the disclosure's recipient instead, unless it predicts that the disclosure fails. If the event has no
encrypted entry yet, the disclosure has a zero key of its unencrypted one, because the contract requires a key.

**Tests.** Four cases of `TestDisclosuresAddOneReaderOfOneEvent`, which end in "of its own request".
