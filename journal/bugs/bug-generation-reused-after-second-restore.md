# A restore reused a generation whose records were lost

**Found by:** an independent model that followed up recorded leads.

**Symptom:** One position named two acknowledged writes.

**Cause:** The only evidence of a used generation was in two files of the company itself.

**Fix:** A restored node sends its generation and the time of its restore to all nodes of the other companies, under a
MAC that keeps them from inventing one. `backup restore` refuses a generation that any of them knows. A node that learns
of an earlier restore of its own generation stops. Requiring f + 1 answers was rejected, because a restore must work
while the others are down, as before an offline recovery. Writes can therefore still reuse a position while no company
that knows the generation is reachable. A [very high generation](bug-skipped-generations-make-versions-inexact.md) is refused.

**Test:** `TestOtherCompaniesRefuseAGenerationWhoseRecordsAreLost`, `TestCompanyCausesOneWriteASecondOnAWitness`.
