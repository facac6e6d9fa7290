# A file without its seconds recorded every move again

Found by an independent model that tried the faults in public reports about similar importers. A file that a spreadsheet had saved
doubled its moves.

**Cause.** Times were compared to the millisecond.

**Fix.** A row also matches the company's entry of which its time is a truncation, or the reverse, and the ledger keeps the
seconds. We left the keys alone, so that the records of earlier releases still match.

**Test.** `TestCopyOfARowIsNoSecondMove` and `TestImportedTripsEqualTheTruth`.
