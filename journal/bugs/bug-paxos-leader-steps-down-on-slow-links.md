# With paxos on slow links, each new leader stepped down

**Found by:** a developer, while testing the replacement of a slow leader. Release 0.2.0 has it too.

**Symptom:** A leader failed while entries of 1 MiB were uncommitted. In simulated time, with 1 s for each on every link, nothing committed for 200 s.

**Cause:** A `paxos` leader proposes the recovered entries again, and sent them before its first heartbeat. A follower reports the progress of a
slow message only to a leader that it knows, so the leader heard nothing and stepped down. The next one did the same.

**Fix:** The first heartbeat leaves in a packet of its own, before those entries. No message has changed. With two such entries, commits resume after
8 to 12 s at 1 s for each, and after 20 to 25 s at 2 s. Most of that is the election, whose timeout doubles until the votes have carried the entries.

**Tests:** `TestPaxosElectsALeaderWhileLargeEntriesAreUncommittedOnSlowLinks`, `TestNewLeaderCommitsLargeRecoveredEntriesOnSlowLinks`.
[Still slower links](../limits-without-a-fix.md) remain open.
