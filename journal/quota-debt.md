# Governance and quota debt

## Problem

A company's batches are ordered in sequence. After one large request at a small quota, its next batch waited 2,000 s,
and so did its approval of a higher quota.

## Options

| Option | Result |
|---|---|
| A separate quota for governance, evidence and state claims | Necessary, but an ordinary batch that already waits still blocks the way. |
| A limit on the cost of one request | An import would fail at a low quota instead of slowing down. |
| Approvals as signed statements that another company submits | Airtight, but such an approval has no request id or outcome at its own company. |
| Refusing ordinary writes while the debt exceeds 3 s | Chosen, with the separate quota. Nothing is then queued behind a long debt. |

Each node estimates the debt from its company's log. A restart lost that estimate, while the other companies kept theirs.
Rebuilding it from the outbox does not work, because the large batch is ordered at once and only its successor waits. A
node therefore stores a debt above 10 s in a file.

That estimate left holes: requests that reached different nodes at the same moment, a node that had copied its state, the
byte quota and a slow link. Each could have been patched, but all had one cause, the single sequence.

## A second sequence

Rule version 3 gives each company a control sequence. The estimate remains for version 2, and as back pressure.

| Question | Options | Chosen |
|---|---|---|
| How does a batch name its sequence? | A new field, or a range of numbers | Numbers above 2^48. Signatures, evidence, anchors, acknowledgements and the stored outbox keep their formats. |
| What may it hold? | Any control transactions, or exactly one | One. A request of thousands would put the control sequence itself in debt. Any other content is a protocol violation, so the sequence is no way around a quota. |
| How does it travel? | With batches, or with votes | With votes, in a window of 16 KiB. Otherwise it waits for a 4 MiB batch that is already in the link. |

In virtual time, with 9.6 MB waiting behind a quota of 1, a byte quota of 1 or links of 100 kB/s, an approval is certified
within 1 s. Two more queues were shared and are now separate: a node's limit on pending shared writes, and the server's
memory for them. Only an admin credential may call a control contract. The leader's queue into the company log is still
shared, but it drains at the speed of the disk, whatever the quotas are.

The cost is that a company can use the control quota once in each sequence. The rate limits bound what is executed.
