# A correction of a confidential event was stored in plain text

**Found by** an independent model that tested custody.

**Symptom.** A public handoff got a seal by a correction with the visibility `parties`. The next default correction was public.

**Cause.** Corrections took the entry and its offer for the event, while disclosures also took its corrections.

**Fix.** Both use `ReadEventSources`. A default correction is public only if no source and no open proposal is encrypted. Otherwise it
has the companies that read every encrypted source. Their union, which was the first idea, would show a seal to a reader that an
earlier correction had excluded.

**Cost.** A default correction with details now reads the container's entries since the corrected one, as a disclosure does.

**Tests.** `TestCorrectionsAndDisclosuresCoverAllEntriesOfAnEvent`, `TestOnlyTheModelledReadersDecryptAnyRawEntry`.
