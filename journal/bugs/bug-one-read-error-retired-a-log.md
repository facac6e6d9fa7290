# One transient read error retired a log

**Found by** an independent model that read the fixes of the company log.

**Symptom and cause.** A node with a read error at its start retired its log at the first heartbeat, even if that leader was about to lose its quorum. The company then
needed a vouch.

**Fix.** The node retires the log only at a heartbeat that follows a failed retry. A leader that needs the node has stepped down by then.

**Cost.** The replacement of an unreadable log starts 2 s later.

**Test.** `companylog.TestOneReadErrorRetiresNoLogUnderALeader`.
