# A feed with `owner` kept a released hold

**Found by** an independent model that tested the clients. After an annulment and a new registration, or a prefix change, the former owner's copy never got the release or a retraction.

**Cause.** The filter dropped every change of a container with another present owner, except an annulment.

**Fix.** It passes the deletions if the company has registered the container, or had its prefix in an epoch since the oldest deleted row. Our first version checked one epoch, although an annulment or a reversal deletes rows of many.
The second parsed each of those configurations for each withdrawal, which took 13 s for 4,000 retractions and 10 epochs. A query now parses each once (`TestEachEpochIsReadOnceForThePrefixesOfACompany`). Passing all deletions would have sent every company's releases to each webhook.
[Later owners and participants](bug-lagging-owner-feed-keeps-retracted-event.md) were still missed.

**Test.** `TestFormerOwnerGetsTheDeletionsOfItsRows`, and `TestFormerRegistrantGetsARetractionThatPrecedesTheAnnulment` for a reader that lags.
