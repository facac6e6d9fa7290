# A report left its held move, and was recorded again

Found by the model that fixed the importer, which gave random files to release 0.4.0, upgraded, and looked for new entries. If one of two merged reports became
`unordered`, the other was a move of its own. Without the binding it was recorded a second time, and with it, it lost the first one's values.

**Cause.** Only moves without a hold were merged, and an entry with an equal time was assumed to belong to the same move.

**Fix.** A report joins a held move that has had its type and instant. No entry is created beside that of a held move with the same type and time.

The same comparison found three faults in the other fixes, which now have cases in the fixture of 0.4.0. A load's message made a valid handoff the second entry of
a `LOAD` movement, and proposed its reversal. A reading without a revision inherited one, and was sent. A held copy was released when a message became its original's creator.

**Cost.** In 6,400 further containers with five random, mostly contradictory rows each, the upgrade completed the waiting messages of loads that a CSV row had handed off.
It also corrected three moves to which 0.4.0 had not sent a value of a merged report.

**Tests.** `TestReportsOfTwoSendersKeepEveryValue`, `TestFactsOfRelease040WriteNoSharedEntry`.
