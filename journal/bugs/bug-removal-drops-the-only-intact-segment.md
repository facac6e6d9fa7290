# `node remove` removed the node with the only intact segment

**Found by** an independent model that tested the fixes of membership changes.

**Symptom.** Two nodes of three had lost the same segment, and said so in their status. The removal of the third succeeded, and revoked its certificate.

**Cause.** The leader checked that the remaining voters serve. A node with a damaged segment, or without the entries before its snapshot, does.

**Fix.** The node that receives the call asks the remaining members, and refuses if some report such a gap and none reports complete chains. Nodes with
different gaps repair each other within seconds. A dead or stolen node must stay removable, so `--accept-lost-segments` skips the check.

**Limit.** Damage that no read or background check has found yet does not count, and a node of 0.4.0 gives no response.

**Tests.** `e2e.TestRemovalOfTheNodeWithTheOnlyIntactSegmentIsRefused` and `TestNodeIsRemovedDespiteDamagedSegmentsIfTheirLossIsAccepted`.
