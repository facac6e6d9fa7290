# A stopping node was ready while it refused lists

**Found by:** an independent model that tested the fixes of requests.

**Symptom:** For up to 10 s after SIGTERM, `/readyz` answered 200 while new lists got 503, so a load balancer kept using the node.

**Cause:** The new wait for open lists preceded every step that readiness observes.

**Fix:** The node marks itself as stopping before that wait, and is unready from then on. It is then also no preferred leader.

**Test:** `TestStoppingNodeServesItsOpenListsAndStartsNoOther`.
