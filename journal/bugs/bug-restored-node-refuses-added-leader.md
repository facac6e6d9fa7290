# A restored node refused the members that were added while it was down

**Found by:** an independent model that tested the fixes of the operator's tools.

**Symptom:** Three of five nodes were up, but elected no leader. No release had this bug.

**Cause:** After a restore, a node refused every connection of a non-member with an older certificate. It judged by its
own membership, which only those connections could have updated.

**Fix:** A node refuses such messages only while a member that it knows leads, since that leader keeps its membership
current. It always refuses their streams, and a restored node sends log entries for a repair only to members, so a node
whose removal the restore lost still gets no data. Accepting the messages at all times was rejected, because the leader
would then take that node's requests.

**Test:** `TestRestoredNodeWithAStaleMembershipAcceptsMessagesOfAddedNodes`, `TestRestoredNodeSendsEntriesOnlyToMembers`.
