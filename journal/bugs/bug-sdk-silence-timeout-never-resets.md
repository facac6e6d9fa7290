# Each failover doubled the silence timeout of a watching client

**Found by:** an independent model that tested the connectors.

**Symptom:** After seven pauses of its node, `record watch` waited longer than its request timeout, and exited.

**Cause:** Only the reply to a multiplexed call reset the timeout.

**Fix:** A timely reply to a ping resets it too. A unary response does not, because it can precede the slow upload for which the
timeout grows.

**Test:** `TestTimelyPingRestoresTheSilenceTimeout`.
