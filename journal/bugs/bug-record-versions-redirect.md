# The REST history of a key with `//` was that of another key

**Found by:** an independent model that tested the clients.

**Symptom:** The node redirected to the cleaned path.

**Cause:** The route of record versions was missing from those that bypass `http.ServeMux`.

**Fix:** One pattern lists all three routes that end in free text.

**Test:** `TestREST`, "any key works in a path".
