# An old member file reinstated a retired CA

**Found by:** a model that fixed the operator's tools.

**Symptom:** After a CA rotation, `update-company` with the earlier `member.json` put the retired CA back, which cut the company off and
trusted the old certificates again.

**Cause:** Governance remembered replaced keys, but no replaced CAs.

**Fix:** Rule version 3 retires a CA like a key. Under any version, `update-company` and `add-company` compare each new CA with the
company's earlier epochs. A company whose CA was replaced by mistake must rotate it, as it must a key.

**Test:** `TestCommandsRefuseAReplacedAuthority`, and `TestReplacedAuthorityIsNeverReinstated`, which is expected to fail under rule version
2.
