# Another company's move counted as the row

Found by an independent model that tested the freight tasks. A terminal's arrival was `SKIPPED`, and it did not become the holder.

**Cause.** Any entry with the row's type and time matched.

**Fix.** The holder's movement, and a move of others on the same date, no longer match an arrival. A transfer between others at
the same minute is `ambiguous_row`, as is a row that an earlier release skipped in this way, so that an old file moves nothing. A
carrier's copy of its terminal's reports is still skipped.

**Test.** `TestAnotherCompanysMoveIsNotTheRows`.
