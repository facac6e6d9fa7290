# A rejected disclosure had a false atomic count

**Found by** an independent model that tested the custody fixes.

**Symptom.** A disclosure beyond the allowance was recorded as the first of an atomic request of 2, although it was sent alone.

**Cause.** The node erases the keys of a disclosure that it expects to be rejected, so that disclosure must never commit. Under rule version
4, an incomplete atomic request is the only condition that a disclosure takes.

**Fix.** Under rule version 5 it takes `IsRejectionExpected`.

**Tests.** `TestDisclosureBeyondTheAllowanceHasNoAtomicCount`, which is expected to fail under rule version 4.
