# A carrier's copy of a change recorded a second discharge

**Found by** an independent model that tested the clients. It happened once a load had returned the container to the carrier.

**Cause.** A difference from another company's entry became the holder's own movement whenever the company held the container, also in a later custody.

**Fix.** That applies only to the transfer by which it holds the container now. Any other difference is proposed as a correction.

**Test.** `TestCopyOfAChangeToAnEarlierCustodyAddsNoMovement`.
