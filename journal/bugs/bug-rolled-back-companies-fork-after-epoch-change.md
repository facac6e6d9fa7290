# Rolled-back companies forked the chain if the lost part spanned an epoch

**Found by:** an independent model that tested the check for rollbacks.

**Symptom:** Three of four companies were reverted to disks from the previous epoch. The intact company answered over a slow link, but the
three acknowledged a write at a position that it had filled with another.

**Cause:** A restarted company catches up to the highest certificate that it sees within 2 s. While it is in an earlier epoch, it is sent
only the certificate that ends that epoch. So it started to sign at the start of the next one, a round trip before it could learn more.

**Fix:** The 2 s start again in each epoch, and their end does not release a company whose epoch has a certified last slot. A company that
restarts across an epoch change while another is down waits 2 s longer for its first shared write.

**Test:** `TestRestartedCompanyWaitsForAllMembersAgainInTheNextEpoch`.
