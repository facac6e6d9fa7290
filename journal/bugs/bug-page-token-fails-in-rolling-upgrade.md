# Page tokens failed in a rolling upgrade

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** An upgraded node and an earlier one refused each other's page tokens as invalid.

**Cause:** The fix for tokens of another list changed the input of the checksum.

**Fix:** The cursor has its earlier checksum again. The checksum of the list's selection precedes it, where an earlier node
ignores it or forwards it as part of the view id. A token without it is accepted. Tokens grow by up to 10 characters.

**Test:** `TestPageTokenWorksAcrossVersions`.
