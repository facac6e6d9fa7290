# A node exited at each start while the newest file of its log was unreadable

**Found by** the project's own tests; it was a known issue of 0.4.0.

**Symptom and cause.** A read error in the newest segment or the end marker stopped the node at each start, until an operator replaced the disk.
The log was not retired, because the error may be temporary and may hit every node at once.

**Fix.** The node stays up with an empty log in memory, ignores the protocol, and opens its log again every 2 s. It retires the log only when it hears an
established leader, which has every committed entry. It then rejoins as a learner.

**Test.** `companylog.TestUnreadableNewestSegmentIsRepaired`.
