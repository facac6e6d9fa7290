# Several headers of a second table were missed

Found by an independent model that tested the import's fixes. The table's private cells became the seals of shared entries.

**Cause.** A digit or no text in the container column ruled out a header, and unknown names needed an empty line before them.

**Fix.** A row of plain words is a header if the next data row has a number, an event type or a load status below one of
them. A word such as Empty is a value only in a column of its kind. Treating every unreadable row as a header was rejected,
because such a row must fail alone. A header is still missed if nothing separates it, it has no known name, and it has a
digit or only text below it.

**Test.** `TestSecondTableIsFoundWhateverItsRows`; `TestUnmarkedHeaderIsDetected` for the open cases.

[One rule](bug-unmarked-header-shares-private-cells.md) has since replaced this fix.
