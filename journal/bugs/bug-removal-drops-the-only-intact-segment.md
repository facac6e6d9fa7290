# `node remove` removed the node with the only intact segment

**Found by** an independent model that tested the fixes of membership changes.

**Symptom.** Two nodes of three had lost the same segment, and said so in their status. The removal of the third succeeded, and revoked its certificate.

**Cause.** The leader checked that the remaining voters serve. A node with a damaged segment, or without the entries before its snapshot, does.

**Fix.** The node that receives the call asks the remaining members, which first look for missing segments and read the others for up to 3 s. It refuses if one
has damage, which ends within seconds if another has the block, or if all lack the history. A dead or stolen node must stay removable, so
`--accept-lost-segments` skips the check.

**A first fix** was content with one node that knew of no damage. An independent model that tested it passed it by restarting a damaged node.
Another found that the second fix left out the active segment (`catchup.TestCheckOfLocalSegmentsCoversTheActiveOne`).

**Limit.** A corrupt block that no remaining node has read yet, beyond about 200 MB, does not count. A node of 0.4.0 gives no response.

**Tests.** `e2e.TestRemovalOfTheNodeWithTheOnlyIntactSegmentIsRefused`, `TestRemovalIsRefusedForDamageThatNoRemainingNodeHasNoticed` and
`TestNodeIsRemovedDespiteDamagedSegmentsIfTheirLossIsAccepted`.
