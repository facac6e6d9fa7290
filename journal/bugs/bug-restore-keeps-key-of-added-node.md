# A restored company signed with the old key of a node that was added later

**Found by:** an independent model that tested the fixes of the operator's tools.

**Symptom:** Only one machine had kept the key of the lost generation. It joined the restored company with `node add`,
led, and signed without a new approval.

**Cause:** Only `backup restore` retired a node's keys, and an added node never runs it.

**Fix:** A node that starts empty lists its keys in `unconfirmed-keys.json`. In a restored company it uses one only after
another member has reported it usable. Retiring the others for the whole company was rejected, because a new key that
reaches the added node first would be lost. A second tester found two stalls in the first version of this fix. So a
leader now asks again at the start of each epoch and every 5 s, its agent restarts for a key that is confirmed late, and
a member of an earlier release, which cannot answer, confirms every
key.

**Test:** `TestNodeAddedAfterARestoreSignsOnlyWithKeysOfOtherMembers`, `TestAgentUsesAKeyThatBecomesUsableDuringAnEpoch`,
`TestOnlyAMemberOfAnEarlierReleaseConfirmsKeysWithoutAnAnswer`.
