# A missed disclosure was dropped after 30 s without a state

**Found by** a model that read the custody fixes.

**Symptom.** A node that could not read the state or an archived entry for 30 s never sent the key that a correction or a disclosure had
missed. This was found by reading.

**Cause.** Each round had one timeout for all its attempts.

**Fix.** A round retries until the node stops, at intervals of up to 10 s.

**Tests.** `TestMissedDisclosureIsRetriedThroughALongOutage`.
