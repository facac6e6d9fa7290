# A company with intact chains stopped when each node lost a state file

**Found by.** An independent model that checked the release, and again one that followed up its leads.

**Symptom.** Each of three nodes lost a state file that no other had. None served again, and the only way on was a backup, without
the later writes.

**Cause.** A repair asked other nodes only for whole files with the same digest. Nodes that flush at different points have none in
common.

**Fix.** A node rebuilds exactly its own last flush, whose queue and votes are in the manifest, and replays its log from there. It
executes the chains again for the contracts' rows, and checks each outcome. Request ids are in no chain, but their rows never
change, so it merges the intact blocks of all nodes. Each loss is a key range during a period. If the losses of all nodes overlap,
each transaction of that period must belong to a recovered id, or the node refuses, since a missing id lets a retry run twice. An expired id
then looks like a lost one, so each flush also counts its unexpired ids, and equal totals prove that none is missing. That makes the
metadata version 3, which earlier programs refuse. The counts do not cover ids from before the upgrade, or undated ids in a window
of over 36 hours.
We
rejected copying rows from a peer by key range, because a peer at a later index has overwritten them. The catch-up protocol gains
two request kinds, which earlier nodes refuse. The rebuild starts at the genesis entry, and its time on a large ledger is not
measured.

**If the ids are lost everywhere,** `backup restore`, `verify` and `writes` accept a discarded ledger. That restore starts at the
last flush, so it still loses the later writes of a node that had crashed.

**Test.** `TestCompanyRebuildsTheStateThatEveryNodeHasLost`, `TestRebuildAfterRandomDamageIsExactOrRefused`,
`TestStateIsRebuiltAfterAJoinFromASnapshot`, `TestStateIsRebuiltAfterARestoreAndAnOfflineRecovery`.
