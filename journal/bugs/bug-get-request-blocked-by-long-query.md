# One long history kept a node from reporting outcomes

**Found by** an independent model that tested the fixes of the memory limits.

**How it showed.** During a dry run over another company's 97,000 movements, `GetRequest` for two committed puts timed out, and their repetition was `PENDING`.

**Cause.** The read of outcomes waited for the memory that long histories use, and one query may hold all of that for as long as it runs.

**Fix.** Outcomes have four slots of their own. A read that waits for the archive leaves its slot after a second. Their 32 MiB come from the pages.

**Test.** `service.TestOutcomesAreReadInSlotsOfTheirOwn`.
