# The operator of a leased container

**Problem.** About half of all containers are leased. The default visibility gave their details to the owner of the prefix, so a lessor read the lessee's
consignees, and the lessee read nothing of its own deliveries.

**Design.** An operator is assigned and accepted on the ledger, by the rules in [`contract/custody/operator`](../contract/custody/operator/operator.go). It gets an entry's key by a
disclosure after the commit, as the prefix's owner did. The contract therefore picks the recipient, and a write that was prepared before the assignment needs no condition.

Replacing the recipient was not enough. Each row below is a way in which the owner still read the lessee's details.

| Path | Fix | Rejected |
|---|---|---|
| A correction, after the lease, of an entry from the lease | The row keeps the entry that last changed the operator. An operation on an earlier entry has no operator. | |
| The same after an annulment, whose entries can still be corrected | The row outlasts the annulment, which counts as a change. | Deleting the row, as first planned. It set the start back to 0. |
| The last approval of an annulment, which runs after the operator has ended | It has no operator. | |
| A late movement in a custody that ended after the lease | The row keeps the commit time too, and the event time must not precede it. | The same test for every movement, which would cost each one a read. |
| A correction of such a movement, or of an acceptance whose offer is from the lease | The sender's node asks for no disclosure. The contract sees only the corrected index. | |
| The owner handed the container over, and so read the holder's movements as the giver | From the assignment on, the owner is no reader as the giver. It gets the key if it is still the operator at the commit. | Excluding it only from the acceptance on: a movement that the acceptance overtook was already encrypted for it. Always disclosing after the commit: each ordinary movement at a terminal would cost four more handoffs. |
| An offline recovery keeps the assignment and loses its acceptance | An assignment that was open at a recovery leaves the container without a reading operator, until it is accepted or cancelled. | Voiding the row, which returns the container to the owner. |

A recovery that loses both entries leaves no trace of the lease, so no rule can act on it. After a reversal the contract does not know the giver, so the holder's remarks on an
assigned container then go to no giver at all.

**Other choices.**

- `cancel` lets either party close an assignment. Folding it into `end` would make one command end a lease or only a sublease, depending on a race.
- The limit of 32 assignments counts for each custody of the container. A company's general allowance is renewed only when it holds the container, which a lessor may never do.
- Each change of the operator names the previous one in its output. A feed thus finds a former operator, and a correction its event's reader, without reading the moves in between.
- An open assignment sets the row's flag for the extensions, so only its container's moves read the operator's row. The first move after its expiry deletes it.
- A change of the operator counts as a change of the summary. The container index and the feeds then take the path of a correction, and needed no column.

**Measured.** A handoff has the same reads, writes and lengths as one without an operator if the operator is its giver or receiver, or the lease has ended. A third company as the
operator, or an open assignment, costs it two reads. `BenchmarkHandoff` under rule version 6 took a median of 1.06 µs both before and after the change, in 25 alternating runs each
on a busy machine, which ranged from 0.77 to 1.21 µs. A node's query reads the operator's row once for each entry that it cannot decrypt. That cost was not measured.

**The model test** passed 1,000 seeds of 2,000 steps. Its 40 default seeds fail for 79 of the 89 programs that each lack one condition of the rules or of their queries.
Of the other ten, seven only save a read or bytes, one limits a search to 100,000 changes, one has its own test in `contract/custody`, and one has no effect until a second rule sets `HasRow`.

**Wrong guesses.**

- An assignment first had its own rule for a corrected shared time. The model showed that a second correction revived an assignment which the first had shortened. It now shares the rule of offers.
- Refusing these operations under rule version 5 looked harmless. The refusal covers the whole request, so it failed the handoffs that an SDK had batched with them. Both SDKs now keep them apart until one has run.
