# Approvers name what they grant

**Problem.** An applicant writes its own member file. One gave itself the role `customs` and a lessor's prefix, and no approver's command printed either. It then read
a carrier's details, and placed a hold that customs could not lift. The same file sets its quotas, and any voter could have a role approved by sending round a proposal's id.

| Option | Verdict |
|---|---|
| Print the roles | A script approves unread, and the last approval enacts before anybody reads it. |
| Ignore the file's roles, and take the flags | An applicant that needs a prefix would join without it, and a founder's check of the genesis file would fail. |
| **Refuse unless the flags match exactly** | Chosen. With several companies a value names its company, since `--roles customs` must not let a second applicant share it. |

The check is in the approver's node, so it covers the API and raw contract calls, and changes no outcome. `update-company` and recovery requests were sound: they carry only keys, CAs and addresses.

**An approval of an unknown proposal.** At first the node passed one on, for the contract to reject. But a proposal's id is a hash that its author knows in advance, and the proposer of a block can put the
proposal just before the approval. The node now commits an empty batch, in case it lags, and then refuses. A retry is unaffected, because a refusal applies only to an unknown request id.
