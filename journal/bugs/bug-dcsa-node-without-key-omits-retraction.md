# A node without its key omitted a retraction from the DCSA feed

**Found by** an independent model that followed up custody leads.

**Symptom.** A DCSA copy kept a disclosed event for good, because the node that served its retraction lacked the encryption key.

**Cause.** A third party's disclosed key that the node could not unwrap left the entry `CONFIDENTIAL`, and the feed retracts nothing
confidential.

**Fix.** Such an entry is `UNDECRYPTABLE`, since another node of the company may read it. A dishonest discloser can thus change that label,
and nothing else.

**Tests.** `TestDisclosedKeyThatTheNodeCannotUnwrapIsUndecryptable`.
