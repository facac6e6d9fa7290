# A second CSV header with a date, a placeholder or an unclosed quote shared private cells

**Found by** an independent model that tested the clients.

**How it showed.** The rows below `05 JAN 2027,Receiver,Booking`, `Pending,Receiver,Booking` or `Leased,"Receiver,Booking` committed with a booking as their seal.

**Cause.** One cell with five digits, a placeholder or a date made a row a bad move, whatever its other cells were. A line with a syntax error had no cells.

**Fix.** A date is no serial number. One such cell no longer counts beside a name in a shared column that restricts its values, unless another cell
has a move's value. A line with a misplaced quote is examined without its quotes.

That left `Pending,Booking` under `container,seal`, where no column restricts its values. Counting every placeholder beside a word as a header stopped the
rows below `illegible,broken`. Only a cell that can be a table's title now counts there: a status such as `Pending`, or a date of eight digits.

**Cost.** A row without a container, with only a date and with a word as its seal, now stops the rows below it.

**Tests.** `TestHeaderWithADateOrAPlaceholderIsDetected` and `TestHeaderWithAnUnclosedQuoteIsDetected`.
