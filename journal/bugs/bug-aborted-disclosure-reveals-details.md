# An aborted atomic request revealed details

**Found by** an independent model that tested custody.

**Symptom.** The recipient of a disclosure in it could unwrap the key from the rejected entry. The other operations reached their
givers and prefix owners too.

**Cause.** Each operation was prepared as if it committed alone.

**Fix.** An atomic request with `disclose` is refused, because another company's entry can cause an abort that no node predicts. If any
other operation is predicted to be rejected, even by a hold, all have only their named readers. Only that obstacle gets the condition:
on all of them, it would replace `atomic_aborted` by `readers_changed`. If the obstacle takes no event, as a confirmation, the last
operation that does gets the condition and that code.

**Tests.** `TestRejectedOperationReachesOnlyTheCompaniesThatItNames`, `TestOnlyTheModelledReadersDecryptAnyRawEntry`.
