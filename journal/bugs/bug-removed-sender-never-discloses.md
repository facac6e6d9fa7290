# The pending disclosures of a removed company were never sent

**Found by** an independent model that tested the custody fixes.

**Symptom.** A participant reported 900 movements, and was removed while their disclosures to the prefix owner waited for its quota. The
owner had them as `UNAVAILABLE` for good. Under rule version 4, that could happen only to holds, releases, remarks and annulments.

**Cause.** Only the sender's leader completed a pending disclosure. [Disclosing to the owner after the
commit](bug-former-prefix-owner-reads-overtaken-operation.md) had extended that to every kind.

**Fix.** After a removal, the leader of each other company in the entry's grant sends the key. If no such company is left, the access is
`UNDECRYPTABLE`. The first fix sent ordinary disclosures, and a tester showed that those stop at the reader's allowance of 32. Under rule version 5
they name the removed sender instead, and use no allowance. Each member can send one for each pending row, so a liar blocks no reader.

**Cost.** The pending rows stay, and each node reads them once after its start, when it leads. Under rule version 4 the allowance still applies.

**Tests.** `TestOtherReadersSendThePendingDisclosuresOfARemovedCompany`, `TestDisclosuresOfARemovedCompanyUseNoAllowance`,
`TestEachMemberSendsAPendingDisclosureOfARemovedCompanyOnce`. `TestEntryThatOnlyARemovedCompanyReadsReachesItsOtherReaders` is expected to fail: no
member has that key, and a removal cannot wait for a company that is down or dishonest.
