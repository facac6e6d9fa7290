# A row of units invalidated a fleet list

Found by an independent model that tested an earlier fix of the importer.
All rows below `,kg,kg,ft`, or below a page footer, were `INVALID`.

**Cause.** Any row with a word above each column in use was a header.

**Fix.** A row with an empty container cell stops only rows that have another shared value. A row with a page number, or of pairs such as `Vessel:,ANNA`,
is no header. A name in the container column, as in `Leased,Rate`, still stops a fleet list, since one company cannot undo a wrong registration.

**Tests.** `TestReportedLabelsAndHeaders`, `TestGeneratedLabelsFailAlone`.
