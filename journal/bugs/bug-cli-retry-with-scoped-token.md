# A write-only token could not repeat a command with a relative deadline

**Found by:** an independent model that tested the clients.

**Symptom:** The repetition of a committed handoff failed with a permission error.

**Cause:** The command read the first attempt's deadline from its entry, which needs `read_shared`.

**Fix:** `GetRequest` returns the `deadline` and `offer_expiry` of the first transaction, in two new fields. Printing the first
outcome without a repetition was rejected, because the id may belong to other contents.

**Test:** `TestClientCommands`.
