# A company that did not hold a container added 64 entries instead of 32

**Found by** an independent model that tested custody.

**Symptom.** Alternating requests and cancellations all committed, up to 32 of each. So did holds and releases, and proposals that their
sender declined.

**Cause.** Only the opening entry counted against the allowance.

**Fix.** Under rule version 5 the closing entry counts too. A cancellation and a release commit even beyond the allowance, because a company
must be able to withdraw its consent and to lift its hold. That adds at most the one request and the holds that are open then.

**Cost.** Customs can place and release 16 holds in one custody, instead of 32.

**Tests.** `TestCancellationsCountAgainstTheAllowanceOfANonHolder`, `TestClosingEntriesCountAgainstTheAllowanceOfANonHolder`,
`TestRequestAndHoldCanBeClosedBeyondTheAllowance`.
