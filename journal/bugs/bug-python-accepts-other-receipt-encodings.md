# Python's verifier accepted encodings that Go's refuses

**Found by** an independent model that tested the clients.

**Symptom.** A receipt in UTF-16, or with `"epochs": []` or `"holders_of": ""`, was valid only in Python.

**Cause.** `json.loads` detects the encoding of bytes, and an empty optional field counted as omitted.

**Fix.** The document must be UTF-8, and must omit a field that does not apply, as the format says.

**Tests.** `test_both_verifiers_agree_on_other_encodings_of_a_receipt`.
