# A second CSV header with a date, a placeholder or an unclosed quote shared private cells

**Found by** an independent model that tested the clients.

**How it showed.** The rows below `05 JAN 2027,Receiver,Booking`, `Pending,Receiver,Booking` or `Leased,"Receiver,Booking` committed with a booking as their seal.

**Cause.** One cell with five digits, a placeholder or a date made a row a bad move, whatever its other cells were. A line with a syntax error had no cells.

**Fix.** A date is no serial number. One such cell no longer counts beside a name in a shared column that restricts its values, unless another cell
has a move's value. A line with a misplaced quote is examined without its quotes.

That left `Pending,Booking` under `container,seal`, where no column restricts its values. Counting every placeholder beside a word as a header stopped the
rows below `illegible,broken`. Only a cell that can be a table's title now counts there: a status such as `Pending`, or a date of eight digits.

Another independent model found regressions of the first fix. `VOY412,port1,Booking` counted as a mistyped container and leaked, so that now takes four
digits that are no year, and beside a word without a serial number also an equipment category. `TBA,maersk`, `,2026-12-01,ML 1002` and a misplaced quote after a quoted comma
stopped the rows below them, and fail alone again. `header_lookalike_test.go` has these cases. `TBA,Booking` still leaks: it has the form of `illegible,broken`.

**Cost.** `MSC1234,port1,broken` stops the rows below it, since it has the form of `VOY4120,port1,Booking`. A row without a container, with only a date and with a word as its seal, now stops the rows below it.

**Tests.** `TestHeaderWithADateOrAPlaceholderIsDetected` and `TestHeaderWithAnUnclosedQuoteIsDetected`.
