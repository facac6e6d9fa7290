# A suggested mapping made every row invalid

Found by an independent model that imported public terminal reports. With the columns `Date Time` and `Time`, both were suggested, and joined.

**Cause.** The suggestion did not look at the date's cells.

**Fix.** `time_of_day` is suggested only beside dates without one, and replaces a spreadsheet's midnight.

**Tests.** `TestSuggestedMappingReadsTheTime`.
