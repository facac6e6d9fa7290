# Participants that fell behind together never caught up

**Found by** an independent model that tested the known bugs.

**How it showed.** After a partition of 15 s at 4,000 handoffs a second, the lag of 20 participants grew from 63,000 to over 165,000 entries in 40 s.

**Cause.** All fetches from a node shared an eighth of the link rate, which was less than it had delivered to the same participants.

**Fix.** Each node serves a participant 1 / (n - f) of the chain's growth without charge. That replaces its deliveries, so the shared rate only
reduces the lag. In two runs, the lag fell from about 63,000 to 4,000 and 11,500 in 40 s.

**Failed attempt.** Giving that credit only to fetches that advance left the lag flat, at about 70,000. A participant asks several voters in parallel,
so each sees its requests out of order.

**Tests.** `relay.TestParticipantsThatFellBehindTogetherFetchFasterThanTheChainGrows`.
