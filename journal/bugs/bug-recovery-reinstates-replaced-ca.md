# An offline recovery reinstated a replaced CA

**Found by:** an independent model that tested the operator's tools.

**Symptom:** A company had replaced a stolen CA, and later took its directory from the backup of its founding. All steps of a recovery succeeded,
and the new epoch trusted the stolen CA again.

**Cause:** Only governance changes were checked against replaced keys.

**Fix:** `recovery plan` and `recovery sign` apply the check of `governance update-company` to each company whose CAs the plan changes. A recovery needs
n - f signers, so honest ones refuse it without a change of the shared rules. The company can rotate its CA and repeat step 1.

An independent model that tested this fix found that it blocked the recovery if the plan's author had joined from a snapshot and could not read the
earlier epochs. The check now ends at the first epoch that the company cannot read.

**Tests:** `TestRecoveryRefusesAReplacedAuthority`, `TestCompanyWithoutTheEarlierEpochsPlansARecoveryWithANewAuthority`.
