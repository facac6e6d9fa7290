# Custody's second rule version

**Problem.** Tried with an ordinary import container, version 1 gave wrong answers: a hold stopped the discharge and let
the gate-out pass, last month's file moved a container again, a late report replaced a newer one, corrections changed no
view, and 20,000 remarks by a competitor emptied a receipt. Each row held its holds' reasons, so a one-byte remark could
copy 32 kB. Version 1 entries must still replay byte for byte.

## One implementation or two

A frozen copy of version 1 would have repeated the checks of offers, holds and agreements. One implementation with
`isVersion2` branches passes the 16,000-transaction fixture of 0.1.0, and 30 more that 0.1.0 wrote from other seeds.
The old unit tests now run under both versions.
Containers move into the table at their first committed operation, so the activation of version 2 does no bulk work.

## Who knows the outside party

A retraction or a corrected time can make an earlier movement current, and a contract cannot read old entries.

| Option | Outcome |
|---|---|
| The node restates the restored movement in the payload | Dropped on paper. It needs a condition on the last entry, so two retractions in one request would conflict. |
| Always derive it from the history | Dropped. A list would read every entry of every holder's custody. |
| The row points to the current movement, and a flag sends views to the history after a correction | Chosen. |

That leaves two implementations of one order, so a test compares the row, and projections of partial histories, with the
projection of the whole history after each step. It failed at seed 31: the projection imitated version 1's loss of the
outside party in reversals, to save reading an entry for old rows, and that disagreed with a later movement. Giving entries
of both versions one meaning removed the special cases and a flag in the output. 1,500 seeds of 80 steps then passed.

Corrections merge field by field in the projection. Replacing the details whole would let the second of two open
proposals undo the first.

## Event times

The first rule, "not before the received time minus the skew", had two holes. A return within the skew let the first report
move the container again, and a return without an event time gave no bound. Taking the commit time for every undated
transfer would reject yesterday's gate-out after a handoff typed in today. So only a return to the previous holder is
strict, because only then does the sender have an old report to repeat. A cycle through three companies within ten minutes
still lets its first report repeat. We considered making every transfer strict whose giver received the container within
the skew. That rejects real reports from slow clocks in the same situations, and still passes a cycle with equal times,
because the row has no room for the earlier reports themselves.

## Late movements

A gate-in that arrived after its load was rejected, so `holder --at` kept the trucker for that period. The row has no
earlier custody, so the movement now carries the proof of the transfer by which its sender gave the container away. The
contract checks that giver, and that the event is not after that transfer's commit time. The sender could have reported any
such event alone while it held the container. The row names the latest transfer, but not its time, so even that one needs a
proof. The projection confines the movement to that custody whatever time it claims.

The node checks the start of the custody and looks for a timely report of the same move, since both need the history. A late
movement leaves the version alone, or a former holder could fail others' conditions. Two concurrent imports could then both
commit it, so the contract keeps a key for each one.

A repeated report was at first encrypted for the present holder, who could read it in the rejected entry. The node assumes
that a non-holder's movement follows a transfer that it has not applied yet, which would make the known holder the giver. It
no longer assumes that for a repeated move. Dropping the assumption altogether would hide a gate-out from its carrier.

A late *transfer* is not built. It splits another company's custody, and the next recorded transfer then has the wrong giver
or becomes a movement. It would need proofs of both neighbouring transfers, the confirmation of all their parties as for a
correction, and holder changes that receipts order by something other than their links.

## Remarks

Splitting the history into parties and third parties fails both ways: an insurer's remark belongs in a receipt, and the
previous holder can be the competitor. An allowance for each company and container keeps ordinary histories in one list.
Renewing it at each transfer would let two companies add 32 remarks for each handoff, which fills a receipt after 600
handoffs, so only the holders' own actions renew it.

## Proving a corrected entry

The executor has no access to the chain, and a joining company may not have old hashes. A correction therefore carries the
entry, its inclusion proof and f + 1 signatures of the current epoch. It costs 64 handoffs of quota. The latest transfer and
the current movement need no proof, because the row names them, so bulk corrections stay cheap.

## Listing corrections

All proposals were in one list, so 210,000 of them from one holder gave every company an empty first page. Each party now
has a copy under its own name, ordered by expiry, and a scan starts at the present time. An order by index would have left
the expired rows in front of the other party's list for good, because a contract cannot scan to delete them. They still take
disk space. The holder's proposals now count against an allowance, which bounds them at 32 for each container that it received.

## Reading an archived history

Linked entries are read one after another, so 100 of them take at least 3 s at 30 ms a request. An archived index of each
container's positions would add a row for every handoff, and a search across files. Instead, every eighth version links to
the previous such entry, and a reader fetches the parts between those links in parallel. That takes 19 sequential reads for
100 entries, in virtual time. The row had no room for that link, so the head of the excess remarks, which few containers
have, moved out of it.

## Changes in the DCSA feed

Version 2.2 has no retraction. Keeping an event's id through a correction fails pollers that drop repeated ids, and a
retraction notice in the body would be a false event to a standard client. So the body holds only true events, each at its
last change and with that entry's id, and a header names the ids that ended. The price is a projection for each readable
event, so a page of the whole chain ends after a second.

## Complete receipts

A page's leaf shows each row's two list heads and a digest of the rest. It needs no container number, because an entry
belongs to one container. A history receipt without this proof is invalid under version 2: accepting it with a warning
would let whoever cuts a receipt also delete the proof. The price is that a node cannot issue one for a recently changed
container while the consortium has no quorum.

## Cost of a handoff

`BenchmarkHandoff` of the replica, with a million containers, took 1.43 to 1.98 µs a handoff in 0.1.0, and 2.37 to 2.82 µs
with the first build of these rules and the two lanes (three alternating runs on an idle machine). That fleet fits the old
row cache, so the table gains nothing there. The profile showed five searches for member ids, a lookup of the receiver's
name, and cache misses in a table that lacked the heap's huge pages. We removed those, and have not timed the result on an
idle machine.

## Outcomes of rule version 2

Version 2 is frozen, so version 3 had to change these outcomes.

| Case | Version 2 |
|---|---|
| After a reversal, the transfer before it is reversed | `not_correctable` |
| A retraction or a new time restores a departure under a hold | `on_hold` if the custody had an outside party, otherwise `not_correctable` |
| A new time for an accepted request does so | `malformed`; it commits if the hold overtakes it |
| The holder accepts a request during its open offer | Its node sends the equivalent `handoff`, which is `offer_open` |
| A move is dated before a time that was retracted or corrected | Can be `stale_event` |
| A late movement follows its transfer in one request | `not_holder` |
| A report under 3 s old is repeated after a round of three companies | Moves the container again |
| An arrival that was offered under rule version 1 is accepted under a hold | `on_hold`; cancel it and hand off again |
| A registration or a prefix reservation overtakes an operation with details | It can commit without [one of its readers](../docs/use/confidential-details.md#who-reads-an-entry) |
| Another holder's offer overtakes an answer with details and no `company` | Answers that offer, with the former holder as its reader |
| A handoff is overtaken and rejected, and its request also corrects it with details | Corrects the two companies' previous transfer, without its other readers |
| A proposed correction has expired | Its rows stay until a party declines it. Version 3 deletes them at later proposals; an answer is then `no_correction` |
| An offer, a request or a proposal is open at a [time correction](../docs/operate/governance.md#correct-the-shared-time) | Its lifetime counts from its false commit time, not from the corrected time |
| Its former registrant registers a container that was freed from a removed holder | `not_authorized` |
| The issuer of a hold has lost the customs role | Only it can release the hold |
| A company has handed the container on | Its allowances start again only if it sends an entry before the next transfer |

## Outcomes of rule version 1

Version 1 also differs in this:

- Every member reads every field, and a history receipt cannot show that it is complete.
- `receive`, `retract`, `vessel`, `voyage`, `facility`, `immediate`, `hold_scope`, `clear_fields`, `readers` and
  `visibility` are refused.
- A hold blocks all transfers and no movement. Only the holder can report a movement.
- Event times are not checked, and nothing limits registrations or remarks.
- Only transfers can be corrected, and the contract checks the parties only of the latest one. The history marks a
  correction by other companies as `void`, and no view applies it.
- A registration cannot be annulled after a handoff, unless its holder has left.

Containers, offers, agreements and holds carry over to version 2, where each hold has the scope `departure`. An open
correction of an older transfer must be proposed again.
