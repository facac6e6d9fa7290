# Python's verifier refused the receipt of a freed container

**Found by** an independent model that tested custody.

**Symptom.** It reported `action 50 is unknown`.

**Cause.** It took the flag for a removed holder as part of the action.

**Fix.** It decodes the flag.

**Tests.** `test_both_verifiers_agree_on_random_histories`.
