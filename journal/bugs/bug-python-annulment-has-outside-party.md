# The Python verifier gave an annulment an outside party

**Found by** an independent model that compared the Python verifier with the API on random histories.

**Symptom.** If the last approval of an annulment named an `outside_party`, its status in a verified history had
`with_outside_party`. The API and the Go verifier reported false, since an annulled container is with nobody.

**Cause.** `custody.Project` clears the outside party of `ActionAnnulled`, and its Python counterpart did not.

**Fix.** It does now, at no cost.

**Test.** `test_history_with_every_action`, whose annulment now names an outside party.
