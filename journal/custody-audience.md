# Who receives a custody entry, and what its record holds

**Problem.** A view member executes nothing. It needs the rows of the containers in which it has a stake, exactly, and enough of any other to predict its own operation. It must not be able to list a fleet, or the holds.
All members of an entry's audience receive the same bytes.

**Audience.** The *stakeholders* are the holder, the operator, the issuers of holds, and the receivers of an open offer and of an unexpired assignment. An entry goes to those before and after it, to its parties,
to the participants that its payload lists as readers of it or of the event that it edits, to the recipients of its automatic disclosures, and to the requesters whose requests it ends. Group agreements and requirements go to the public log.

## The rows

| Option | Verdict |
|---|---|
| Each write, verbatim | The report log, the bitmaps and both expiry queues hold other containers. A table row's flags show holds. |
| The whole image in every record | It needs no state, but any member would get the holds for one remark, and a giver with each movement that it reads. |
| **An image for a new stakeholder, and otherwise the changed rows** | Chosen. In a change, the two flags for holds and clearances only say whether they have changed. |

So a view cannot store rows blindly. `ApplyRecord` keeps a status for each container, and takes a change only if it follows the last entry that the view has. Anything else evicts the container.
A member that gets a prefix, or returns after a removal, gets the image with the container's next entry, unless an outsider receives that too. Its own `inspect` then gives it, at no charge.

## Outsiders

An *outsider* is a view member that is no stakeholder. Its inspections, remarks, requests, disclosures and all its rejections count against its `inspect_quota`, once for each container and day.
Past the quota, each has the same rejection, whether or not the container exists. An operation that needs a right, such as a late movement or a pending disclosure, is free. The count takes 257 rows for each member.

An outsider's request commits under a hold, since its rejection would show that hold; the holder's acceptance is rejected instead. `inspect` writes nothing, and its audience is only the holder and the operator.

An outsider can still learn of a hold in these ways, each at the price of a lookup or with a stakeholder's consent:

- Its report under the holder's agreement, or its late movement, is rejected as `on_hold`, without the reason.
- It is in the audience of a transfer to a view member, as a reader or because its request ends, and so receives that image.
- The audience of an entry is public to that audience, so it shows an issuer that is a view member. Customs should vote or be a full member.

The contract cannot check an index in a payload. `groupkey.MayFetchEntry` therefore decides which grants and disclosed entries a voter serves.

## Measured

`TestViewsEqualTheFullLedgerOnRandomSequences` runs encrypted operations of nine members, four of them with views, with expiries and changes of a prefix's owner. With 200 seeds, all 743,743 comparisons of a stakeholder's container
were equal, all 52,845 predictions were right, and the recipients of 32,489 disclosures opened them from their views. No key occurred in the records of two containers.
A view cannot predict four rejections, which the test excepts: a hold for an outsider, the repetition of a live report, a closed entry, and the refusal of an expired proposal that the queue has deleted. Only the operation's parties and readers can then read its details.

Removing any of seven filters and checks fails a test. The test found two stakes that ended with no entry and later resumed, with outdated rows: an assignment whose assigner regained the prefix, and an expired offer whose receiver then got the prefix.

| Handoff, in `BenchmarkHandoffWithViewMembers` | µs, including the test ledger | Added bytes |
|---|---|---|
| No view member exists | 2.2 | 0 |
| Between voters, while view members exist | 2.4-2.9 | 0 |
| Between view members | 4.9-5.8 | 90 |

These are three runs on a busy machine. The 90 bytes are the table row and the registration; the estimate was 14. `TestOrdinaryMovesGainNoReadWriteOrByte` shows equal reads, writes and entry lengths for voters under versions 5 and 6, also with view members.
Under version 5, `BenchmarkVesselHandoffs` took 1.50-1.60 µs a handoff before version 6 had any rule, and 1.46-1.68 µs after (four alternating pairs).
A container with an operator that is neither of its last two holders costs one more read while view members exist.

## What a view's node must still do

- Call `EvictFromView` when its participant row changes, and write the status rows when it is converted from a full member.
- Send `inspect` before it prepares an operation outside its view, with the reference if that needs edit limits.
- Find an event's disclosures in its own records, since it lacks the container's history. The parties of an event receive each of them.
