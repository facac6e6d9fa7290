# Streams kept a token that was replaced in its file

**Found by:** an independent model that tested the clients.

**Symptom:** Writes used the old token, and a watch ended when that was revoked.

**Cause:** The SDK compared only the profile's fields.

**Fix:** It also compares the token and the client certificate, and reconnects if they change. An empty token file counts as
invalid. The Python client, which read its profile once, now follows it too.

**Test:** `TestStreamMovesToATokenThatIsReplacedInItsFile`,
`test_client_and_feed_follow_a_replaced_token_and_ignore_an_invalid_profile`.
