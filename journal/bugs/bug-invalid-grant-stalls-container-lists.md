# A wrong key in a grant stalled another company's lists

**Found by** an independent model that tested bad input.

**Symptom.** A list of five containers took over a minute instead of 4 s.

**Cause.** A grant that did not open was tried twice for each entry, and a summary decrypted every entry of the custody.

**Fix.** A failure is cached with the key digest. A summary decrypts only the entries of its latest move, which also covers a new grant in
each entry. The list took 2 s.

**Tests.** `TestGrantThatDoesNotOpenIsReadAgainOnlyWithANewKey`, `TestSummaryDecryptsOnlyTheLatestMove`.
