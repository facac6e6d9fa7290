# Two writes needed less than their effect

**Found by** an independent model that tested access and limits.

**How it showed.** A token that may only `put` learned any container's holder from the rejection of a holder condition. Any unscoped `write` token could call
the contracts `evidence` and `commitment`, and so use up the quota that governance needs.

**Cause.** The check of a scope skipped holder conditions, and only `governance` needed the level `admin`.

**Fix.** A holder condition needs `read_shared`. Hiding the reason would not do, since eight conditions find the holder. All three control contracts need `admin`.

**Cost.** A scoped token that sends holder conditions must be issued again with `read_shared`.

**Test.** `server.TestScopedTokens`.
