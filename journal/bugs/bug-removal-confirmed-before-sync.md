# A removal was confirmed before the remaining nodes had stored it

**Found by** an independent model that tested the core.

**Symptom and cause.** `node remove` said that a node could be stopped, and the other nodes crashed a moment later. They restarted in the joint
configuration, which needed the removed node. A node applies a configuration when it learns of its commit, and stores that only with its next sync.

**Fix.** Leaving the joint configuration makes the node a learner, and a third entry removes it. A node that syncs that entry has stored the commit of
the second, so its commit shows that a majority needs the removed node in no election.

**Rejected.** Waiting for the sync of the node that answers leaves the others stuck if that node stays down.

**Test.** `companylog.TestConfirmedRemovalOutlastsAnImmediateCrashOfAllNodes`.
