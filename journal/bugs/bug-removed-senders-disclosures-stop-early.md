# The disclosures of a removed company stopped early

**Found by** two independent models that read the [earlier fix](bug-removed-sender-never-discloses.md).

**Symptom.** The prefix owner had an entry as `UNAVAILABLE` for good, although an honest reader had its key. Either another reader had sent a wrong
key, or rule version 4 had refused the disclosure and the consortium had upgraded since.

**Cause.** A reader sent nothing once any reader had sent a key. A leader examined each removed company once until its restart.

**Fix.** Each reader sends its own key. A leader examines the removed companies again under a new rule version.

**Cost.** An entry can take one disclosure for each of its readers.

**Tests.** `TestWrongKeyOfOneReaderBlocksNoDisclosureOfARemovedCompany`, `TestUpgradeSendsTheDisclosuresOfARemovedCompanyThatRuleVersion4Rejects`.
