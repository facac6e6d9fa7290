# Disclosures

**Problem.** A node encrypted the reason for a hold for the holder of the moment. If a transfer committed first, the former
holder read it and the new one did not. No reader could be added later either: `container correct --reader` committed, added
nobody, and marked the entry as corrected.

## When the readers are chosen

| Option | Outcome |
|---|---|
| The contract rejects a hold whose readers are outdated | Dropped on paper. The batch is broadcast before it is ordered, so the former holder decrypts a rejected hold too. A holder could also defeat each retry with another transfer. |
| Keep the expected holder as a reader, and disclose only after a race | Dropped on paper. It saves an entry, and keeps the leak. |
| Encrypt only for the sender and its named readers, and send the entry's key after the commit | Chosen. It costs a second entry for each such reader. |

The first design covered holds, releases and other companies' remarks. But the node cannot know that its company still holds
the container at the commit, and the approval of an annulment has the same race. So all four kinds work this way. As a side
effect they need no read of the state, which saves the round of consensus before a hold takes effect. Transfers and movements
stay as they were, because the contract rejects them under another holder, and a handoff must not grow. Rule version 5
[extends it to the prefix owner](bugs/bug-former-prefix-owner-reads-overtaken-operation.md) of every kind.

## Where the task is stored

| Option | Outcome |
|---|---|
| A queue in the company's private state, filled at the marker | Dropped on paper. It needs a new record and apply rule, and a restore loses what followed the backup. |
| A cursor from which the leader reads its company's entries | Dropped on paper, for the same reason. |
| Rows of the shared state, which the contract writes and deletes | Chosen. Whatever gives a node the shared state gives it the task. The contract rejects a second leader's copy, and exempts these disclosures from the allowance. |

The sender is a reader of its own entry, so any of its nodes derives the key from the chain. After a reversal the container's
row lacks the giver. That pending row has no recipient, and the node finds it in the history.

With four companies of one node on a busy machine, the holder read the reason 19 ms after the hold's answer (median of 30, at most
29 ms). For 5,000 holds in one request, one run took 0.83 s. A handoff still takes 77.5 stored bytes, or 94.6 with a vessel.

## Who may disclose

Limiting it to the parties needs a proof of the entry, at 16 times the cost, and protects nothing: any reader can pass on a
receipt. So the contract accepts any member, and the recipient checks the key against the entry's tag. Against a lying company:

- Each discloser has its own slot for an entry and a recipient, which is written once. A wrong key blocks no right one.
- The slot's key includes the container. Otherwise the holder of any container could bypass the allowance for all others.
- A later correction is encrypted only for the recipients of a reader's disclosure. Otherwise a wrong key would make an
  accomplice a reader of the correction.
- A projection never follows a disclosure's reference, which can point into the archive.

## Finding a disclosed key

A feed asks for every entry that its company cannot read, which is most of the chain, and each read of the shared state can wait
for a block. A range scan would suit a feed but not a history. A bitmap row for each recipient and 1,024 entries serves both, with
one read for a page of a watch. The state holds the wrapped key itself, so opening an entry needs no archived disclosure.

The DCSA feed lists an event only at the disclosure that made it readable. Listing it at both positions was simpler, but a new
poller would have received it twice.

**What failed.** A disclosure in a watch contains the entries that it opens, which made `Entry` the API's first recursive message.
The check of outgoing text assumed that there was none, and every gRPC response with an entry overflowed the node's stack. The
tests of the API packages alone had passed.

## The other fixes of rule version 4

- **Offer expiry.** A flag in the output says that the sender chose it. Deriving that from the rule version would make a
  projection load the configuration of each offer's epoch.
- **Confirmations.** A rule version in every payload would cost a handoff a byte. Only a proposal of version 2 can have a
  confirmation of version 2, and the contract recognizes it because it is not in the expiry queue. A hold blocks its new time
  unless a node of version 4 has checked the confirmation.
- **Live reports.** The contract now ignores details, so each dated transfer writes the container's row of live reports. At 3,600
  handoffs a second, three alternating runs used 1.6 to 1.7 cores under version 3 and 1.7 under version 4. Those 100,000
  containers fit in memory; a larger fleet is unmeasured. Under version 3,
  reading the history for each such report would tie every handoff to the shared lane. A node reads it only for a
  report equal to one that it received within 3 s. That misses a copy through another node, and a clock that is ahead.
