# `node remove` removed the node with the only intact segment

**Found by** an independent model that tested the fixes of membership changes.

**Symptom.** Two nodes of three had lost the same segment, and said so in their status. The removal of the third succeeded, and revoked its certificate.

**Cause.** The leader checked that the remaining voters serve. A node with a damaged segment, or without the entries before its snapshot, does.

**Fix.** A removal needs a proof. One remaining node applies every committed entry, and then reads its state, its local segments, its history and each archived
segment that the removed node may hold, without a time limit. The node that receives the call runs that check in the background, and each call returns
the progress after 5 s. A dead or stolen node must stay removable, so `--accept-lost-segments` skips the check.

**Three earlier fixes** took the absence of known damage for a proof, and independent models that tested them broke each. The first was passed by restarting a
damaged node. The second left out the active segment. The third stopped reading after 3 s, which a hung archive or 200 MB exceed, looked up only the newest
archived segment, took a partly copied history for a whole one, and went ahead if no node responded.

An independent model that tested the proof ran two removals at once, each of which took the other's node as its proof. A removal now takes effect only in a
configuration in which the proving node stays (`companylog.TestOnlyOneOfTwoRemovalsThatKeepEachOthersNodeTakesEffect`).
It also read that a leader of 0.4.0 would run no check, so the command prefers an upgraded node (`cli.TestRemovalIsSentOnlyToNodesThatCheckTheLedgers`).

**Cost.** A removal takes as long as reading a ledger at 64 MiB/s, and that of a dead node downloads the archive. A client of the Admin API must repeat the call.

**Tests.** `catchup.TestCheckBeforeARemovalFindsAllDamage`, and those of `test/e2e/removal_with_damage_test.go`.
