# Lists and audits failed in a rolling restart

**Found by:** an independent model that tested the known bugs.

**Symptom:** `nerova record list` exited with 1 in a sixth to half of its runs during graceful restarts. `nerova audit` ended when
its node restarted.

**Cause:** Only the node of a list's first page has its view, and a stop did not wait for it. The audit did not repeat a request
after a connection error.

**Fix:** A stopping node starts no further list of several pages, and serves the open ones for up to 10 s, while each asks for a
page within 5 s. A stopping node that cannot forward a page answers `UNAVAILABLE`. The command line starts a lost list again,
since it has printed nothing yet. The audit waits 30 s for its node. The SDKs cannot start again, because the caller already has
pages of another position.

**Cost:** A stop takes up to 10 s longer while lists are open.

**Test:** `TestStoppingNodeServesItsOpenListsAndStartsNoOther`, `TestListStartsAgainIfItsNodeLosesIt` and
`TestHTTPSourceRepeatsARequestThatARestartHasCutOff`.
