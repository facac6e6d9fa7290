# A participant never sent its disclosures

**Found by** an independent model that tested custody.

**Symptom.** With 1,000 long ones pending, no holder read any of its remarks again.

**Cause.** They formed one request above a participant's size limit, and the refusal was logged only for debugging.

**Fix.** They are divided by size, and a refusal is a warning.

**Tests.** `TestParticipantSendsMoreDisclosuresThanFitIntoOneRequest`.
