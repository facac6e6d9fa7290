# Another rate limit paused a company's shared lane for good

**Found by** an independent model that tested the core.

**Symptom.** A build with a stricter `GetRateLimit` rejected one call. The right build then never resumed the lane.

**Cause.** Only a slot in which `Apply` ran counted as one of a custom contract. The rejection came earlier, so its false
marker and state were stored without a certificate. `GetActivationEpoch` had the same effect, and so had a build that lacks the
contract under rule version 1, where no configuration lists it.

**Fix.** The executor records the contract before it decides anything. Under rule version 1, a call of an unknown name counts too.

**Cost.** A node that starts under rule version 1 keeps the blocks since its last flush in memory, as one with custom contracts does.

**Test.** `execution.TestRejectionThatDependsOnTheBuildNamesTheContract`.
