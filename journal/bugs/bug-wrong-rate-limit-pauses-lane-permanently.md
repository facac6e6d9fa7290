# Another rate limit paused a company's shared lane for good

**Found by** an independent model that tested the core.

**Symptom.** A build with a stricter `GetRateLimit` rejected one call. The right build then never resumed the lane.

**Cause.** Only a slot in which `Apply` ran counted as one of a custom contract. The rejection came earlier, so its false
marker and state were stored without a certificate. `GetActivationEpoch` had the same effect, and so had a build that lacks the
contract under rule version 1, where no configuration lists it.

**Fix.** The executor records the contract before it decides anything. Under rule version 1, a call of an unknown name counts too.

**Cost.** A node that starts under rule version 1 keeps the blocks since its last flush in memory, as one with custom contracts does.

**A related case.** Another `Interval` writes another rate limit row even if it admits the same calls. No entry showed that, so the
row was flushed, and only a state commitment could find it. Under rule version 3 the entry's digest covers the limit. Version 2 is
frozen, so there the row stays wrong until that sender calls the contract again after both intervals.

**Tests.** In package `execution`: `TestRejectionThatDependsOnTheBuildNamesTheContract`, `TestEntryShowsAnotherRateLimitInterval`, and
`TestEntryShowsAnotherRateLimitIntervalUnderRuleVersion2`, which is expected to fail.
