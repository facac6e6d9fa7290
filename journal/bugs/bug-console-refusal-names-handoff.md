# The refusal of a correction named the handoff

**Found by** an independent model that tested the console in a browser.

**Cause.** The history used the entry's link, which leads to the entry that was to be corrected.

**Fix.** It names the proposal that the operation refers to.

**Test.** `console.TestRefusalOfACorrectionNamesTheProposal`.
