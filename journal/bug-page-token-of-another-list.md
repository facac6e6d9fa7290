# A page token worked for another list

**Found by:** an independent model that tested the clients.

**Symptom:** With another prefix or key, a token gave a page that lacked items. A forged token could give an internal error.

**Cause:** The checksum covered only the method and the cursor.

**Fix:** It covers every field that selects items. A view of the wrong scope, or a history cursor at another container's entry, is
`INVALID_ARGUMENT`. Nodes of the previous version and of this one refuse each other's tokens, so a list that spans an upgrade
starts again.

**Test:** `TestPageTokenWorksOnlyForItsOwnList`.
