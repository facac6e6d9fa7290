# A feed with `owner` kept a released hold

**Found by** an independent model that tested the clients. After an annulment and a new registration, or a prefix change, the former owner's copy never got the release or a retraction.

**Cause.** The filter dropped every change of a container with another present owner, except an annulment.

**Fix.** It passes the deletions if the company has registered the container, or had its prefix in the epoch of the deleted row. Passing all deletions would have sent every company's releases to each webhook.
A company that had the prefix only between that epoch and the deletion learns of its loss from the container's upsert, as before.

**Test.** `TestFormerOwnerGetsTheDeletionsOfItsRows`.
