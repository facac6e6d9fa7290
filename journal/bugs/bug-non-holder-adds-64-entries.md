# A company that did not hold a container added 64 entries instead of 32

**Found by** an independent model that tested custody.

**Symptom.** Alternating requests and cancellations all committed, up to 32 of each. So did holds and releases, and proposals that their
sender declined.

**Cause.** Only the opening entry counted against the allowance.

**Fix.** Under rule version 5 a cancellation and a withdrawn proposal count too. A cancellation commits even beyond the allowance, because a
company must be able to withdraw its consent. That adds at most the one request that is open then.

**Undone.** Releases counted at first, which left customs 16 holds in one custody instead of 32. A refused hold lets a container leave, which is worse
than 32 further entries from a company that governance has chosen. A release therefore counts as part of its hold.

**Tests.** `TestCancellationsCountAgainstTheAllowanceOfANonHolder`, `TestClosingEntriesCountAgainstTheAllowanceOfANonHolder`,
`TestRequestAndHoldCanBeClosedBeyondTheAllowance`, `TestCustomsPlacesAndReleasesAsManyHoldsAsItsAllowance`.
