# A wrong key in a grant stalled another company's lists

**Found by** an independent model that tested bad input.

**Symptom.** A list of five containers took over a minute instead of 4 s.

**Cause.** A grant that did not open was tried twice for each entry, and a summary decrypted every entry of the custody.

**Fix.** A failure is cached with the key digest. A summary decrypts only the entries of its latest move, which also covers a new grant in
each entry. The list took 2 s. Disclosed keys that do not open are cached too. A write's search for its earliest event time, and for an ended custody,
still tried the grant of each entry; both now read only public fields. A history or `holder --at` makes one attempt for each distinct grant, as with valid ones.

**Tests.** `TestGrantThatDoesNotOpenIsReadAgainOnlyWithANewKey`, `TestSummaryDecryptsOnlyTheLatestMove`.
