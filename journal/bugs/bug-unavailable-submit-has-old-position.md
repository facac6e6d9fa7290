# The 503 of a submit had the position of an old ledger

**Found by:** an independent model that checked recorded histories, as a lead.

**Symptom:** A node that had lost its disk refused a write with `nerova-position: carrier1:1`. A client that passes on the last response's position could then read older data.

**Cause:** `Submit` set the header for every answer, also while the node was not serving.

**Fix:** `UNAVAILABLE` has no position, as for reads. The SDKs keep the highest position, and were not affected.

**Test:** `TestUnavailableSubmitHasNoPosition`.
