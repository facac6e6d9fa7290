# The console called an outdated holder the agreed state

**Found by** an independent model that tested the console in a browser.

**How it showed.** A company that was cut off, behind or removed saw an old holder and "Customs hold: none" under "Containers keep their last agreed state".
A token without `read_status` saw them with no notice at all.

**Cause.** The banner assumed that a stall of this company is a stall of all. Without the status, there was no banner.

**Fix.** Every stall says that the holders and holds may be out of date. A token that cannot read the status is always told that the console cannot tell.

**Tests.** `console.TestFailedCompaniesAndStalledWritesAreShown` and `TestTokenOfSharedDataSeesItWithANoticeThatItMayBeOld`.
