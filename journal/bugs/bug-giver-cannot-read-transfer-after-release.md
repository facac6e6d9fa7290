# A giver could not read a transfer that followed a release

**Found by** an independent model that tested the custody fixes.

**Symptom.** A `receive` that raced the release of a hold committed with its sender as the only reader.

**Cause.** The node left out the holder because it expected a rejection, and pinned the container's version to keep it
rejected. A release, an agreement and the expiry of an offer leave that version as it is, and an unknown container's version
of 0 is no condition.

**Fix.** An operation that is only blocked gets its usual readers, so the holder can read a blocked report. One for an
unknown container expects a version that no new container has, and a stale one carries the bound that rejects it. Forcing
every such rejection by a false condition was rejected, because the client would see `version_mismatch` instead of the real
cause.

**Tests.** Two cases of `TestOperationsArePreparedForTheStateInWhichTheyRun`.
