# A page never arrived on a slow link

**Found by:** an independent model that tested the connectors.

**Symptom:** A client that also wrote reconnected every second, and its list timed out.

**Cause:** Replies waited behind the page, and only they counted as a sign of life.

**Fix:** Each KiB that arrives on the socket ends a silence.

**Test:** `TestNodeThatSendsALargeResponseIsNotSilent`.
