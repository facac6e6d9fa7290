# A gate-out overtook its waiting discharge

Found by an independent model that tested the freight tasks. The gate-out committed in a custody that the missing load then ended,
so the container seemed to be in the yard.

**Cause.** A waiting report did not delay the later ones.

**Fix.** New moves wait behind a waiting arrival, and a load or a reversal that would leave a movement outside its custody is
rejected. They do not wait behind a departure, because a terminal that starts to report has containers whose arrival it
never sends.

**Test.** `TestReportsInAnyOrder` and `TestImportedTripsEqualTheTruth`.
