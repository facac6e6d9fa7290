# A total row was registered as a container

Found by an independent model that followed up the known leads. With `--as-marked`, `Total 2` became the container TOTAL2 if a
page number followed it.

**Cause.** Only the last row could be a total.

**Fix.** All closing totals and page numbers are left out with a note. Elsewhere, a marking that is a total's label, or has a
space and a lower-case word, is `INVALID`, and the message gives the spelling that registers it.

**Test.** `TestLabelsWithDigitsAreNotRegisteredAsMarked`.
