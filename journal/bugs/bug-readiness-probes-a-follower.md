# A follower answered for a leader that could not vote

**Found by:** a model that was fixing bugs, by reading.

**Symptom:** A company was ready for a change, and then a node without its signing key became its leader. The last signer counted the company,
and enacted a change that left no quorum.

**Cause:** The probe reached a random node, which checked its own keys and executable.

**Fix:** That node asks its leader. It answers for itself only if the leader does not, as one of an earlier release cannot. Probing every node was
rejected, because one that is down would delay each change.

**Test:** `TestStatementOfACompanyWhoseLeaderLacksItsKeyEnactsNoChangeThatEndsTheQuorum`.
