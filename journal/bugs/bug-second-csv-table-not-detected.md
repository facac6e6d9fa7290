# A second table passed if its first row had a typing error

Found by an independent model that tested the freight tasks. A booking number of the second table was published as a seal, or the
first table was skipped as a title.

**Cause.** A header counted only if the next record had a valid container number.

**Fix.** A record below the header is now judged by its own cells: a container header, known column names, or only words after an
empty line. Above the header, a wrong check digit no longer hides a table. A row that merely lacks its container still fails
alone, so we did not refuse every record without a number.

**Test.** `TestSecondTableIsFoundWhateverItsRows`.
