# A refusal entry crashed a node that had returned to 0.4.0

**Found by:** an independent model that tested the fixes of requests.

**Symptom:** After a restore with 0.4.0, a finally refused request had 10,001 results, and its retry caused a panic.

**Cause:** The request list marked a refusal by a count of 10,000 linked writes, which 0.4.0 takes literally.

**Fix:** The ordinals of the refusals follow the list's requests, after the zero byte at which 0.4.0 stops. That release sees one
rejected transaction. No release has written the earlier marker.

**Test:** `TestRequestListMarksRefusalsOnlyAfterItsRequests`.
