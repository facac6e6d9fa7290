# A participant on slow links applied nothing for 20 s

**Found by** an independent model that tested the console and the leads of custody.

**How it showed.** With four links of 50 kB/s and 60 kB/s of traffic, it saw no new entry for 20 to 28 s, and its write stayed `PENDING`.

**Cause.** Each timeout replaced the subscription, so the delivery that did arrive was discarded. The next relay then sent the whole gap as one
delivery of up to 1 MiB.

**Fix.** A late delivery is used if it starts at the next entry. A relay limits a delivery to what its connection has carried in a second, starting
from 64 KiB; a larger gap is fetched in parts from all voters.

**Failed attempts.** Using late deliveries alone left a pause of 12 s. Fetching at the first missed certificate passed one run of two, and paused 17 s
in the other, because a new primary had already sent its large delivery. With the limit, three runs of three passed.

**Tests.** `simulation.TestParticipantAppliesDeliveriesThatArriveAfterItsNextSubscription` and `relay.TestDeliveriesFollowTheRateOfTheirConnection`.
