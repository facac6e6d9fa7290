# Watches started from a cut-off node's old ledger

**Found by:** an independent model that tested the clients.

**Symptom:** `record watch` listed an overwritten value, and `watch --after now` printed earlier entries.

**Cause:** Neither command made a linearizable read.

**Fix:** Each starts with one, and so needs a majority of the nodes. Both now take `--local` and `--minimum-position`.

**Test:** `TestWatchesDoNotStartFromACutOffNode`.
