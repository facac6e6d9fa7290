# A second header with an unnamed column was missed

Found by an independent model that tested an earlier fix of the importer.
The bookings below `,Reefer No,Move,Date,Booking` were shared as seals.

**Cause.** A header needed a cell above every column in use, and a cell in brackets was always a unit.

**Fix.** A column that the first header leaves unnamed needs no name, and a row of names may lack one more. Brackets do not count if the container
column's name has them too. The generators now have unnamed columns, and files without an event type.

**Cost.** In a file with two columns, a capitalised seal without a container, such as `,Broken`, stops the rows below it.

**Tests.** `TestReportedLabelsAndHeaders`, `TestGeneratedSecondTablesShareNothing`.
