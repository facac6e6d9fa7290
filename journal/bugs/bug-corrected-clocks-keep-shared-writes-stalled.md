# Shared writes stayed stalled after the clocks were corrected

**Found by** an independent model that tested the core.

**Symptom.** Three of four companies started with clocks that were 30, 60 and 90 s behind. The clocks were corrected
3 s later, but shared writes stayed pending for 15 minutes.

**Cause.** A node ignores a forward step until the shared time confirms it. The companies refused each other's blocks by
their uncorrected times, so the shared time never moved. Restarting half of the companies after a common correction has the
same effect.

**Fix.** The leader also follows the step once f + 1 proposers have failed in a row while a quorum was reachable, and it has
refused an undecided block as ahead of its clock. One of them was honest, so the filtered times do not work. At first the failures alone
sufficed, so slow links could end the protection. We rejected trusting any step before the first block: an idle consortium
would have had no protection, and the second case would have remained.

**Cost.** If many clocks jump ahead while ordering fails like that, and a liar or a wrong clock has proposed such a block, the shared
time can follow them. No node can tell that case from a correction.
A restart has always had that effect, and `correct-time` undoes it.

**Test.** `node.TestOrderingIsStalledAfterMoreFailedProposersThanFaults`.
