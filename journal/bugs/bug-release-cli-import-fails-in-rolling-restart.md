# An earlier client's import failed in a rolling restart

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** `nerova import` of the previous release exited with 1 when an upgraded node stopped gracefully.

**Cause:** The node answered an interrupted import with a partial result and a header that only new clients read.

**Decision:** This stays, as a breaking change. An earlier client continues only after `UNAVAILABLE`, and answering that again
[broke a promise](bug-import-503-after-committed-rows.md). It shows the true partial result, and running it again completes the import.
