# The status of a removed company advised a start from a snapshot

**Found by:** an independent model that tested the operator's tools, as a lead.

**Symptom:** A removed company that reached no member was told that a new company must bootstrap with `--from-snapshot`.

**Cause:** The status did not tell a former member from a company that is joining.

**Fix:** It gives that advice only if the epoch does not list the company as a former member.

**Test:** `TestStatusOfARemovedCompanyAdvisesNoSnapshot`.
