# The sink panicked on an error without a SQLSTATE

**Found by** an independent model that followed up custody leads.

**Symptom.** A proxy's error without a code ended the sink with a panic.

**Cause.** The sink sliced the code's first two characters.

**Fix.** It compares prefixes, and retries.

**Tests.** `TestErrorWithoutAnSQLStateIsRetried`.
