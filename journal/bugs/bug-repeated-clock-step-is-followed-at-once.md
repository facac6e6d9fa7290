# A second step of the clock to an earlier wrong offset was followed at once

**Found by** an independent model that tested wrong clocks.

**How it showed.** Nodes started 2 days ahead and were corrected. The same step then dated a block 2 days ahead, which expired an offer for good.

**Cause.** The filter trusted every return to the time before a backward step.

**Fix.** It forgets that time once the shared time agrees with the corrected clock. Followers now read the filter periodically, because one that had
not seen the steps would trust any clock once it led.

**Tests.** `timing.TestStepFilter`.
