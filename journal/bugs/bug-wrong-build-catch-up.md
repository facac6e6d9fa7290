# A catch-up with a wrong build left permanent traces

**Found by** an independent model that tested the core.

**Symptom.** A company caught up with a wrong build of a shared contract, and was restarted with the right one. After
4,096 missed slots its private chain held false markers. After 256 MiB of missed writes its shared lane never resumed.

**Cause.** A company that catches up has no certificate before its target. To bound memory, the replica gave up waiting
at those two limits, and marked or flushed results that nothing had confirmed.

**Fix.** Both exceptions are gone. The fetched entries are proven against the target, so the agent computes the root after
each fetched slot that calls a custom contract, and after the first of each chunk for calls that preceded the fetch.
It puts 24 bytes of it into the weave's digest field, which such a weave did
not use. Every node thus verifies each such slot as it executes it, and no format changes.

Under a steady load of custom calls, the lane is always ahead of the certificates. At twice the flush threshold it now
stops at the next slot that it can verify, and flushes there. That certificate may need later slots, so the wait expires
after 2 s, and the lane goes on for a quarter of a threshold.

A single node that is over 4,096 slots behind its own company's markers no longer has their certificates. At first it flushed
unverified. It now finds the next weave entry by a binary search of its private chain, executes up to there, and compares the roots.
Keeping more certificates was rejected, since a restart forgets them. `replica.TestFollowerFarBehindTheMarkersFlushesNoUnverifiedResult`
shows this with a right and a wrong build.

**Cost.** Fetched entries up to a custom call are hashed twice. A steady custom load pauses for one certificate after each 4
million entries or 256 MiB.

**Tests.** In package `replica`: `TestLongCatchUpMarksNoUnverifiedSlot`, `TestFetchedSlotIsVerifiedByItsCertifiedRoot`,
`TestUnverifiedResultsAreNotFlushedAtAnyDemand` and `TestSharedLaneWaitsForAFlushAtACertifiedSlot`. Also
`agent.TestCompanyVerifiesFetchedSlotsBeforeItHasTheirCertificate` and `agent.TestCatchUpWithoutCustomCallsVerifiesAnEarlierOne`.
