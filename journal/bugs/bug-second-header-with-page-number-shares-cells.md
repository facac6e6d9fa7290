# A second header with a page number shared its table's private cells

Found by an independent model that tested the last fixes. Below `Reefer No,Move,Date,Booking,Page 2 of 2`, bookings became shared seals.

**Cause.** The search for headers was a list of cases, in which the first match decided. One page number made any row a page heading.

**Fix.** One rule replaces the list, and compares no formats of values. A row without a container or a valid time is a possible
header if it has a word in a shared column of free text, a name in every column in use, or a word such as `Box` as its container.
A page number removes only its own cell from that test.

**Cost.** A group line that has a word in the column of the seals now always makes the rows below it `INVALID`, as do `Unit,kg` and `TEU,4`
where they can be headers. We rejected the rule that every unreadable row is a header, which would stop a file at each subtotal.

**Tests.** `TestHeaderWithAPageNumberIsDetected`, `TestHeaderThatReadsLikeAMoveIsDetected`, `TestGeneratedSecondTablesShareNothing`.
