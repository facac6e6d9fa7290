# A change dropped the fields of its original

Found by an independent model that tested the freight tasks. If both ran in one import, only the change's fields were recorded.

**Cause.** Only the newest report of a move ran.

**Fix.** A move is now the sum of its reports in their order of issue. Its record and its waiting record keep up to 64 reports in
the optional field `reports`, so an older change that arrives late also counts. Earlier releases ignore that field, so the format
stays 2. A report that has run before adds nothing to a correction, or it would undo one made by hand.

**Test.** `TestReportsInAnyOrder` and `TestImportedTripsEqualTheTruth`.
