# A former prefix owner read an operation that the release had overtaken

**Found by** an independent model that tested the known bugs.

**Symptom.** A company was partitioned, and sent a handoff with a seal. The others released the prefix. The handoff was then rejected as
`readers_changed`, and the former owner read its seal.

**Cause.** A batch is broadcast before it is ordered, and any delay can lie in between. No lease, confirmation or condition therefore keeps
a payload from a company for which it is encrypted.

**Fix.** Under rule version 5 no payload is encrypted for a company only because it owns the prefix. The contract queues a [pending
disclosure](../disclosures.md) for the owner at the commit, as it did for holds. A change of the owner then rejects nothing, and a blocked
or overtaken operation never reaches an owner. An owner that reads the operation anyway, as a party or as the giver, gets none. So that the
owner's programs still see an entry with its details, a client's read waits for the disclosure of an entry that is under 3 s old. The
disclosure of a correction has the corrected entry as its output's reference, because feeds project the history from there.

**Not chosen.** A disclosure after the commit for every reader that the sender does not name would also keep an overtaken movement from its
giver. We built it later, and it [lost committed details](../limits-without-a-fix.md).

**Cost.** Each such operation takes a second entry, which costs its sender the quota of 4 handoffs, and stays in the history and, with its
key, in the state. The owner gets the details one round of consensus later, and not while the sender's company is down. Four companies of
one node on 4 busy cores ran the aged mix with 2,200 handoffs a second, twice in turn. The chain had 6% more entries, including the
preloaded ones, and the nodes used 1.78 and 1.84 cores instead of 1.70 and 1.73. At 12,000 handoffs a second, one run had a handoff p99 of 138 ms
instead of 98 ms. At the lower rate, other load set the latencies. With more companies, a larger
part of the handoffs has a third party as its owner.

**Tests.** `TestFormerPrefixOwnerReadsNoOvertakenHandoff`, `TestPrefixOwnerGetsTheKeyAfterTheCommit`,
`TestPrefixOwnerThatReadsAnOperationAnywayGetsNoDisclosure`, `TestPrefixOwnerPollsTheDetailsOfAThirdPartysEvents`,
`TestOnlyTheModelledReadersDecryptAnyRawEntry`. The first is expected to fail under rule version 4.
