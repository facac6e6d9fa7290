# A rejected disclosure is recorded as the first of an atomic request of 2

**Found by** an independent model that tested atomic requests.

**Symptom.** A disclosure beyond the allowance has `atomic` with index 0 and count 2, although it was sent alone.

**Cause.** `withholdKeys` erases the keys of a disclosure whose rejection is predicted. The false count keeps that disclosure from
committing without keys if its obstacle ends, because a disclosure takes no condition.

**Open.** Such a condition needs a new rule version.

**Test.** Expected to fail: `TestDisclosureBeyondTheAllowanceHasNoAtomicCount`.
