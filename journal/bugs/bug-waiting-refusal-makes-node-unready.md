# A refusal that waited for the consortium made its node unready

**Found by:** an independent model that checked recorded histories.

**Symptom:** In an outage of other companies, the retry of a pending movement with `final_refusal` and a narrower token made
`/readyz` answer 503, and the status blamed private writes.

**Cause:** A refusal is sent as a private call. If the request is in the outbox, that call waits for the consortium, but the stall
detector and the overload control still measured it as private.

**Fix:** Both measure a logged call in the scope that the log has reported. Sending the refusal as shared was rejected: a company
that is no member, or over its quota, could then not refuse anything.

**Test:** `TestRefusalThatWaitsForTheConsortiumIsNoPrivateStall`.
