# A default correction omitted the recipient of a disclosed offer

**Found by** an independent model that tested the custody fixes.

**Symptom.** After an acceptance with details, a default correction was `CONFIDENTIAL` for the recipient of the offer's disclosure.

**Cause.** A regression of the fix that limits a default correction to those who read the whole event. A recipient lacks the key of
an acceptance, or of a correction for the parties, that follows its disclosure.

**Fix.** A default correction also reaches those to whom one of its readers has disclosed the event. Counting every recipient was
rejected: a reader that a correction has excluded could then pass later details to a stranger. The disclosures that complete a
remark's default visibility do not count either, or `parties` would exclude nobody there.

**Tests.** `TestCorrectionsAndDisclosuresCoverAllEntriesOfAnEvent`, `TestOnlyTheModelledReadersDecryptAnyRawEntry`.
