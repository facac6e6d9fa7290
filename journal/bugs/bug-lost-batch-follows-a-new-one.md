# After a rollback, a lost batch followed a new one

**Found by** an independent model that reviewed the [check after a restart](bug-rolled-back-participant-runs-request-twice.md). Release 0.4.0 has it too.

**Symptom.** A company's disks were reverted while only an unreachable company held its batches N and N + 1, the second with a pending request. The check passed, and the
retry committed in a new batch N. When the holder returned, the lost batch N + 1 ran the request again.

**Cause.** Execution took any signed batch with its origin's next number, so the chain could mix two histories of one company. No check can wait for
every holder, because a reboot looks the same and must succeed with f companies down.

**Fix.** Under rule version 5, a batch holds the first 8 bytes of the anchor of its origin's previous batch if that is still in the outbox, and the shared state has a row with those of each origin's last one.
Each start opens a random lineage, so the anchors of two histories differ. A batch with another predecessor is *discarded*: it takes its number, and leaves only its origin and number in the slot header.
The chain thus runs a prefix of one history. The company finds a batch that its log lacks and stops, as before, and its restore runs each pending request once.

The field protects only its origin, so it is optional. A restored company renumbers its outbox, and then sets the predecessors again.

**Second case.** An independent model that tested this fix let the lost batch win its number. The company renumbered its displaced batch, without a predecessor and with the retry, and its agent
signed that in the 50 ms before the node stopped. The outbox had assumed that a company with an unknown batch has no usable key, which holds only after a restore. The agent now signs
no batch with a key after its first unknown one, under every rule version (`agent.TestAgentStopsSigningBatchesWithAKeyThatHasAnUnknownBatch`, `replica.TestAgentLearnsOfAnUnknownBatchBeforeTheBatchThatItDisplaces`).

**Third case.** At first, batches that were pending at the upgrade kept their bytes, and the metadata of apply rules 6 held the last anchor. The same model reverted a company to before the upgrade,
so that it formed its new batches under version 4, and a retry ran twice. The outbox now gains its predecessors when version 5 starts, and a new view in the statement keeps that from being an equivocation
(`replica.TestBatchesThatArePendingAtTheUpgradeToRuleVersion5GainTheirPredecessors`). The stored anchor was needless, because a predecessor that has left the outbox is in the chain.

That model also read that a relay took every attachment after a discarded one for skipped, so a liar could lower its neighbours' priority (`agent.TestDiscardedAttachmentRaisesTheUsageOfNoOtherParticipant`).
Otherwise a discarded batch gives a liar no more than an empty or a skipped one.

**Fourth case.** A second independent model reverted a company to between a restore and its catch-up. Both histories moved a pending batch, with its anchor, behind different later ones, so it was a valid
predecessor in both. Under version 5 a lost generation's batch now shifts the whole outbox. Batches thus stay in the order of their anchors, each of which commits to all before it (`replica.TestRetryRunsOnceAfterARollbackToBeforeTheCatchUpOfARestore`).
The price is that every pending batch changes its number, so its anchor entry serves no private receipt, and lists its senders under the old number.
A third model showed that this names the wrong credential for each batch that was pending before the restore, where it used to for one.
Under apply rules 7 the outbox stores each batch's senders. Once a lost batch has displaced any, each pending batch gets a second anchor entry under its final number, and the
lost batch an empty one (`replica.TestLastAnchorEntryOfEachNumberNamesTheSendersOfItsBatch`). A batch that an earlier release formed gets an empty one too. Reading its first anchor
entry back at the restore would have kept those senders, but needs a backward scan of the private chain without a bound, through segments that a restore may have lost.

**Rejected.**

| Idea | Why not |
|---|---|
| Skip the batch, like a replay. | The voters have acknowledged it, and would replace each proposer for not ordering it. Every pool would have to follow the links of equivocated variants. |
| Reject its transactions. | A restore would take those rejections for the outcomes of requests that have committed in the other history. |
| Fill the send window with empty batches after each restart, which needs no format. | That is 1,024 batches before the first request. |
| Keep one batch in flight after a restart. | The lost batches' numbers stay free however long that lasts. |
| Chain the links. | A restored company recognizes a lost generation's batch without knowing which predecessor that generation signed. |
| Give a displaced batch a new anchor. | Each lost batch would cost a private entry, and a hash of up to 4 MiB. |
| Put the link in the request list or the anchor. | A list of one request can be full, and a shorter hash would weaken private receipts. |

**Cost.** 8 bytes in such a batch and its header, and one row that is read and written for each batch. An audit cannot check a discarded batch, as it cannot a skipped one.
The [relays' reports](bug-rolled-back-participant-runs-request-twice.md) stay, because rule version 4 has nothing else.

**Still open** under rule versions 1 to 4, and so for a snapshot from the catch-up after a restore that renumbers its batches under those.

**Test.** `e2e.TestRetryAfterARollbackRunsOnceIfOnlyAnUnreachableCompanyHoldsItsBatch`, and `replica.TestRetriesAfterARollbackRunOnceInEachMixOfBothHistories`, in which 6 of 8 mixes fail without the check.
