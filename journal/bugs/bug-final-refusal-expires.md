# A final refusal ended with the request window

**Found by:** an independent model that checked recorded histories.

**Symptom:** A movement under the id `gate/4711` was finally refused, and sent again under a new id. After the window, a replay of
the first request committed, so the container had two movements.

**Cause:** Every refusal had an expiry bucket, although the id of a shared write that is no UUIDv7 is remembered for good. An
undated private id had the same fault.

**Fix:** Under apply rules 6, a final refusal is a row that never expires. The activation moves the live ones out of the metadata.
Each row has a number, and the metadata has their count, by which a rebuild proves that it has all of them. Expiring rows were
rejected: that proof would need counts by bucket, and a late copy of an undated request would still run.

**Cost:** A refusal keeps up to about 600 bytes of disk for good, and usually about 150. Once a company has one, each request
costs another lookup in apply, which was not measured. The metadata has version 7.

**Test:** `TestFinalRefusalsHaveNoLimitAndNeverExpire`, `TestActivationKeepsTheFinalRefusalsOfAFullTable` and
`TestNoAttemptCommitsAfterAFinalError`.
