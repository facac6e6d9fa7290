# The console's filters, values and file names misled

**Found by** an independent model that used the console.

**Symptom.** "In your custody" could title another holder's list. The seal 7400 read as 0047 after U+202E. The State box showed "Any" over a
filtered list. "Show more" lost the focus. Both kinds of receipt had one file name.

**Cause.** The form showed the URL's text and not the filter that the API applied, and values became text nodes unchanged.

**Fix.** One function normalizes the query for the form and the request. Every text node escapes control and format characters. The focus
moves to the first new row. A disclosing receipt ends with `-disclosed`.

**Tests.** `TestFiltersAndDetailsShowWhatTheyHold`, `TestLongListHasATrueCountTheFocusAndANoticeInView`,
`TestReceiptsDiscloseDetailsOnlyOnRequest`.
