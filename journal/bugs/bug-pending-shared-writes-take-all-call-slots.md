# Pending shared writes could take every call slot

**Found by** an independent model that tested the limits, at [a lower limit of calls](bug-idle-streams-exhaust-memory.md), and then by a test at 65,536.

**How it showed.** With other companies down, unanswered shared calls filled the slots, and the node refused private writes.

**Cause.** Shared requests were limited only in bytes. Governance has twice that limit, so the service admitted 122,061 of the smallest requests.

**Fix.** A node holds at most 61,440 unanswered shared requests, which leaves 4,096 slots. Ordinary requests reach their 32 MiB first.
This missed [calls that wait elsewhere](bug-deferred-shared-writes-take-all-call-slots.md).

**Rejected.** A larger charge for each request would also have changed when private writes count as an overload.

**Cost.** Requests within `Multiplex` streams count too, although they take no slot. Behind the smallest ordinary requests, fewer governance requests fit than before.

**Test.** `TestCallsThatCanWaitForOtherCompaniesLeaveCallSlots`.
