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

Requests that reach different nodes at the same moment can still queue a write behind a long debt, as can a node that
copied its state or stopped within 250 ms of the large batch. Closing that needs a refusal where the company log orders
requests. The other companies can approve without the indebted one meanwhile.
