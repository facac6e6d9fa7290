# A page token worked for another list

**Found by:** an independent model that tested the clients.

**Symptom:** With another prefix or key, a token gave a page that lacked items. A forged token could give an internal error.

**Cause:** The checksum covered only the method and the cursor.

**Fix:** It covers every field that selects items. A view of the wrong scope, or a history cursor at another container's entry, is
`INVALID_ARGUMENT`. The token stays [compatible](bug-page-token-fails-in-rolling-upgrade.md) with the previous version.

**Test:** `TestPageTokenWorksOnlyForItsOwnList`.
