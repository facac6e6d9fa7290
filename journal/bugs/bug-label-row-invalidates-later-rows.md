# Labels were taken for headers, and headers for moves

Found by an independent model that tested imports. A subtotal or a page number outside the container column made all later rows `INVALID`, and
the footer `Container,2` refused its file. Below `Equipment,Discharge,Booking`, bookings were shared as seals.

**Cause.** Any word above a shared column made a header, and any event type unmade it. Each earlier rule was checked against its latest examples only.

**Fix.** All reported rows are now in one test, beside two seeded generators, and the rule was chosen against them. A header has no event time, and a
cell above every column in use. A shorter row is one only if it has a word for a container in that column, or a name above a shared column whose kind of
values changes. We rejected taking every row with an empty container cell for a label, since `,Kind,Rate` is a reported header.

**Cost.** A two-cell group line in a two-column file still stops the rows below it. An incomplete header with an unknown word for a container is
missed if its values are of the same kind as those above.

**Tests.** `TestReportedLabelsAndHeaders`, `TestGeneratedLabelsFailAlone`, `TestGeneratedSecondTablesShareNothing`, `TestHeaderWithoutANameIsDetected`.
