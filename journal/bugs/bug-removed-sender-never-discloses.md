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
`TestEachMemberSendsAPendingDisclosureOfARemovedCompanyOnce`.

## An entry that only its sender reads

No other member has the key of a hold or a remark without `readers`. We had called that unfixable, since a removal cannot wait for a company that is down or dishonest.
But the voters can know of the loss, and decide.

- Each approver's node refuses the removal while the company has a pending disclosure. A company that is still writing has none at some moments, so it must also queue none for a second.
  `--abandon-disclosures` overrides that for one approver.
- A removal that awaits readiness can stay open for hours. Each voter therefore withholds its statement while a disclosure from after the approval is pending, for at most 30 s, since a dishonest company could otherwise stay for good.

Neither changes an outcome, so both hold under rule version 5. They leave one interval: an idle company commits such an entry after the last check, and the removal is ordered before its disclosure.
That is about one round of consensus. The company sends that key if it is ever added again.

The first version of that check read the approver's own state. An approver that was cut off or catching up saw no pending disclosure, and its approval stayed pending until it
returned, so the interval was as long as its outage. The check now follows an empty batch of the approver (`TestApproverThatHasMissedAnEntryAbandonsNoDisclosure`).
An approval that has passed the check and is then delayed still widens the interval.

| Option that would close it | Why it is not built |
|---|---|
| The contract enacts a removal only with no pending row | It needs a count, which is a further read for every handoff with a third-party owner, and a field of the change for the override. |
| The removed company wraps the keys, and a voter relays them | It would also cover a company that was down at its removal. It needs a new call between companies that is open to former members. This is the better one. |

**Tests.** `TestRemovalWaitsForTheDisclosureOfAnEntryThatOnlyItsSenderReads`, `TestCompanyThatIsStillWritingIsNotRemoved` and `TestApprovedRemovalWaitsForALaterDisclosure`. They replace a test that
deleted the sender's encryption key, and still expected the recipient to read the entry, which no design can do. `TestAbandonedDisclosureIsReportedAsUndecryptable` keeps that case.
