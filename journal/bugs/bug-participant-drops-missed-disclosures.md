# A participant dropped missed disclosures that exceeded one request

**Found by** an independent model that tested the second custody fixes, by reading.

**Symptom.** The recipient never read the overtaken corrections if their disclosures exceeded a participant's limit of size or cost.

**Cause.** The node sent them as one request, and took its refusal as permanent.

**Fix.** It splits them as it does the pending disclosures.

**Test.** `TestParticipantSendsMissedDisclosuresThatCostMoreThanOneRequestMay`.
