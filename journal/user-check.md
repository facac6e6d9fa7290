# A check from the manual alone

Someone who wrote none of custody, import or governance followed the manual on sandboxes of two and four companies, and
read the source only after a finding. For a false shared time, all nodes were restarted with an executable whose `time.Now`
was two days ahead (`go build -overlay`), and then with the normal one.

## Fixed

| Steps | Got | Cause and fix |
|---|---|---|
| A COARRI load names the wrong operator. A change, a replacement, or a cancellation and a new original name the right one. | `SKIPPED` and exit 0 with the wrong holder. The new original even withdrew the reversal. | Neither a report's key nor its compared fields had the receiver. The import now withdraws the move and sends a new one. |
| A cancellation and a change carry the same minute. | The cancellation was dropped. | Only an original can now follow a cancellation within one minute. |
| A handoff and a movement commit under a false time, which governance corrects. | `holder --at` named the previous holder, a later movement was not current, and the import refused a move that the contract accepts. | A time that is still ahead now counts as the corrected time, in the table, the projection and the dry run. |
| `correct-time` on an idle ledger | The status kept asking for it. | It read the time of the last slot, which is the one that enacts the correction. |
| A rejection after an offline recovery | It named `shared:43`, which every command refuses. | Reasons now print the generation. |
| Governance approves an encryption key that the company lacks. | New details were undecryptable, and the status was clean. | The status names the node. |

The third and the fifth change rule version 2, but only after a time correction or a recovery. Its fixture is unchanged.

One option was to cap every earlier entry at the corrected time. That time is the first proposal's, and approvals can take
hours, so the cap would have moved right event times from those hours. Only queries by commit time use it.
Comparing with the present time alone was wrong too, because the false times returned when the real time passed them. The
cap now applies for good to undated moves and to those dated within the skew of their commit time. The row cannot tell those
from true times, so it drops a bound above the corrected time, and the sender's node supplies it from the history.

## Not fixed

- A late transfer cannot be inserted before a recorded one. A [late movement](custody-rules.md#late-movements) can.
- No node can check a recovery key. If more than f companies have wrong ones approved and then restore, there is no recovery.
- A restore accepts a generation that the company has used, if its backup is older than that generation.
- A receipt that was made before the correction claims completeness up to the false time, once that time has passed.
  Nothing in it can show a later correction.
- While two of four companies cannot sign, an idle third one's status says that writes are not stalled.

## What held

No dead end came from quotas and link rates of 1 or 2^31 - 1, a quota debt of 107 minutes, wrong addresses, signing keys
or CAs, f = 0, replacing all founders, or three recoveries in a row. Receipts, the DCSA feed and audits were right across
a recovery and a time correction. After a recovery that lost entries, an old DCSA cursor was refused, and
importing the file again restored the lost move.
