# An invalid token file kept the Go SDK from reconnecting

**Found by:** an independent model that tested the clients.

**Symptom:** With an emptied `token_file` or `ca_file`, a client logged that the previous contents stay in use, but every call
failed after a rolling restart.

**Cause:** Each connection read the files by itself. The last valid contents served only to detect a change.

**Fix:** Connections take the token and the TLS configuration from the client's one source, which keeps the last valid value of
each.

**Test:** `TestClientReconnectsWithItsLastValidFiles`.
