# After an upgrade, an old message overwrote later values

Found by an independent model that tested the import's fixes. A cancelled original brought back its seal, and a replacement
removed a later remark.

**Cause.** The last release kept only a move's latest report. An older message filled the fields that this report omits,
although unknown reports between the two had set them.

**Fix.** Unless a record has all reports, older messages are `superseded`, as in that release. New records say so in the
optional field `has_all_reports`; the format stays 2. The cost is that an old file repairs the fields that the last release
dropped only with `--retry-rejected`.

**Test.** `TestReportsInAnyOrder`.
