# Python's verifier ignored the annulment of a participant's container

**Found by** an independent model that tested custody.

**Symptom.** The annulled registration and transfer were shown as effective.

**Cause.** A holder without a signing key counted as removed, and a participant has none.

**Fix.** From rule version 4 on, the output says whether the holder was removed.

**Tests.** `test_both_verifiers_agree_on_random_histories`.
