# The pending disclosures of a removed company were never sent

**Found by** an independent model that tested the custody fixes.

**Symptom.** A participant reported 900 movements, and was removed while their disclosures to the prefix owner waited for its quota. The
owner had them as `UNAVAILABLE` for good. Under rule version 4, that could happen only to holds, releases, remarks and annulments.

**Cause.** Only the sender's leader completed a pending disclosure. [Disclosing to the owner after the
commit](bug-former-prefix-owner-reads-overtaken-operation.md) had extended that to every kind.

**Fix.** After a removal, the leader of each other company in the entry's grant sends the key as an ordinary disclosure, which needs no
rule. If no such company is left, the access is `UNDECRYPTABLE`.

**Cost.** Those disclosures count among their sender's 32 for a container that it does not hold. The pending rows stay, and each node reads
them once after its start, when it leads.

**Tests.** `TestOtherReadersSendThePendingDisclosuresOfARemovedCompany`. `TestEntryThatOnlyARemovedCompanyReadsReachesItsOtherReaders` is
expected to fail: no member has that key, and a removal cannot wait for a company that is down or dishonest.
