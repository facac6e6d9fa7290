# A participant refused its own disclosures under a low quota

**Found by** an independent model that tested the fixes of relays and role changes.

**How it showed.** With a voters' quota of 1,000, the 450 remarks of one request stayed `UNAVAILABLE` for good. No release had this bug.

**Cause.** The new [limit on a request's cost](bug-participant-request-stalls-all-voters.md) also applies to the node's own requests, which were cut
only by size.

**Fix.** They are cut by cost too. By reading, the importer and the Go SDK already halve a request that is refused as invalid.

**Tests.** `preparation.TestParticipantSendsDisclosuresThatCostMoreThanOneRequestMay`.
