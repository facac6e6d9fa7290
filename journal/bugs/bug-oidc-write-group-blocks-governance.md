# Joining a write group took away an admin group's approvals

Found by an independent model that tested the clients. A user of an admin group that was scoped to governance got 403 once also in a write group.

**Cause.** One grant was chosen for the call before its transactions were known, and it could not hold the rights of all groups.

**Fix.** After a denial, `Grant.Authorize` tries each group, alone and with those that share its prefixes or its operations. Choosing the grant later,
by level, would have left the same loss between two groups of one level. One group's operations still never apply to another's prefixes.

**Tests.** `TestWriteGroupDoesNotBlockAnAdminGroupsApproval` and `TestFurtherGroupTakesNoRightAndAddsOnlyItsOwn`.
