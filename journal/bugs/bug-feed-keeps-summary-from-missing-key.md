# The summary cache outlived a missing key

**Found by** an independent model that tested the connectors.

**Symptom.** After a key was installed, a new copy of the view events still had a disclosed container as `CONFIDENTIAL`.

**Cause.** The cache's key had only the configuration and the index.

**Fix.** It also has the opener's key digest. An unreadable summary is reused only while its container has no newer entry, which could be a
disclosure.

**Tests.** `TestListsFeedsAndWatchesAgreeOnRandomHistories`.
