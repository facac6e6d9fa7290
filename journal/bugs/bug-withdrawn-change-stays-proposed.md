# A withdrawn change stayed proposed

Found by an independent model that tested the freight tasks. After a change and a change back, the carrier could still confirm the
first.

**Cause.** A row that equalled its move was skipped without a look at the open corrections.

**Fix.** A newer report, or a CSV row with a new value, withdraws the company's contradicting proposals. A CSV row with an old
value can be an old file, and is `superseded`.

**Test.** `TestReportsInAnyOrder` and `TestCopyOfARowIsNoSecondMove`.
