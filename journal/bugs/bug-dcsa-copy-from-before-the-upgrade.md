# A DCSA copy from 0.2.0 kept events that the feed no longer lists

**Found by** an independent model that polled the feed under random custody operations and an upgrade.

**Symptom.** After the upgrade, a poller had events that a new listing lacked.

**Cause.** 0.2.0 listed [annulled events](bug-annulled-registration-stays-in-dcsa-feed.md) and the movements of a reversed custody. The feed now
retracts them at the annulment or the reversal, which the poller's cursor had already passed.

Each of these runs had 1,800 random steps and 56 pollers with different companies, filters and page sizes:

| Run | Differences between the copies and new listings |
|---|---|
| Rule versions 1, 2 and 3, each with nine kills and no upgrade | 0 |
| Rule version 1 upgraded to 2 and then 3, on this release | 0 |
| Upgrade from 0.2.0 | 149 extra events: 129 annulled and 20 reversed movements, all withdrawn before the upgrade |
| The same, with new copies after the upgrade | 0 |

**Fix.** The code is unchanged, since the copy was wrong before the upgrade. The changelog's upgrade steps now have each poller start again.
That costs one complete listing.

**Test.** `TestPollersDropEveryEventThatIsNoLongerTrue` covers the retractions. The runs above need the old release, and are not in the test suite.
