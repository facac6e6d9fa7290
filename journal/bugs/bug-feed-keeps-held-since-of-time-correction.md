# The feed kept a temporary `held_since`

**Found by** an independent model that tested the feeds.

**Symptom.** After governance had set the shared time back, a sink's copy and the list differed for good.

**Cause.** The feed emitted the value of that moment, and no entry marks when the shared time reaches the event time again.

**Fix.** The feed emits the value that holds from then on.

**Tests.** `TestFeedHasTheHeldSinceThatHoldsAfterACorrectionOfTheSharedTime`.
