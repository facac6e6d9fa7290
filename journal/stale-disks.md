# Voting with a disk that may be old

## Problem

A node restored from an old copy has forgotten votes and acknowledgements. etcd's Raft either panics on it
("tocommit out of range") or, after a leader change, lets it rejoin silently and lose committed writes. P11 requires
that it neither votes nor answers before it has caught up, under any local engine.

The first design had four rules: a sync counter in `/dev/shm`; a `rejoin` record committed on a majority of the other
voters; an election by a majority plus one, after which "the winner is verified, and so is each elector once its log
matches the winner's first record"; and an operator's word. The first and last were built as designed.

## What was wrong with rule 3

This execution was found on paper while working out why rule 2 voids old votes. Five nodes:

1. C campaigns in term 7. U votes for it. The request to X is delayed.
2. U is restored from a copy taken before the vote, and rebooted.
3. U wins term 6 with U, X, Y and Z: a majority plus one. As designed, U is now verified.
4. X receives C's request before any entry of term 6, and votes. C leads term 7 with C, X and U's forgotten vote.
5. U commits on U, Y and Z. C overwrites that entry.

Only one disk was old. Winning an election proves that the winner's log is complete, but says nothing about a higher
term that its forgotten vote can still complete. The same works with U as an elector.
`TestUnverifiedWinnerCannotCommit` replays it.

## Options

1. **Commit a record on a majority plus one.** Correct, but the engine counts its own quorums. The host would have to
   hold back acknowledgements, which stalls the engine's flow control before the record is replicated, or each engine
   would need a second commit rule. Under Paxos the record does not void old promises by itself either, because an
   acceptor promises regardless of its log.
2. **A challenge in the pre-vote.** An elector answers a pre-vote with a number that it changes whenever it hears from a
   leader, and refuses a vote request with an older number. One heartbeat round that starts after the leader has heard of
   the restarted process then voids every earlier campaign at each node that answers it. A majority of verified answers
   is rule 2, and a majority plus one of any answers is rule 3.

Option 2 was built. It writes nothing, needs no engine support, and makes rules 2 and 3 one function
(`hasRecoveryQuorum`). Its cost: only the nodes that answered the pre-vote in time can vote, so an elector that fails
between the two phases costs a retry of 100 to 150 ms. A pre-vote is answered only after the node's pending syncs, so a
node with a stuck disk is not chosen again.

## The sync counter

- It is stored only while the disk is verified. Otherwise two process restarts in a row would verify any disk.
- A count alone is not enough. An unverified node syncs without advancing the counter, so a copy from that period can
  hold a higher count than a later, verified history. Each unverified start therefore draws a new history id.
- Founders derive their replica ids from the sorted member names, so a new cluster at the path of an old one would have
  matched the old counter and retired itself. A bootstrapped log has history id 0, which ignores the counter.

## Do the tests notice?

Each defect was planted alone. Seeds are runs of `TestRandomFaults` that failed, out of 600 (300 on each engine).

| Planted defect | Named tests that fail | Seeds |
|---|---|---|
| Rule 3 with a bare majority | 5 | 2 |
| No challenge | 1 | 0 |
| Sync count not compared | 4 | 239 |
| Admission without a confirmed round | 1 | 0 |
| Verified before catching up | 1 | 63 |
| Winner verified at once (the first design) | 1 | 0 |
| Acknowledgement before the sync | 5 | 338 |
| Read index without a round | 3 | 36 |

At first the fifth and sixth defects passed everything, which led to two more named tests and to the invariant that a
verified log holds every committed entry that it acknowledged. Random schedules still do not find the three defects that
need a forgotten vote and a delayed request together; only the scripted tests guard those.

## Running more seeds

    go test ./internal/company/companylog -run RandomFaults -first-seed 1 -seed-count 10000
    NEROVA_TEST_LOG=1 go test ./internal/company/companylog -v -run RandomFaults -first-seed 42 -seed-count 1   # replay one
    go test ./consensus/local/localtest -extra-seeds 100000   # the engines alone

## One counter file for several nodes

Containers that shared `/dev/shm` and a data path overwrote one counter, and retired intact logs. The file keeps its name, so that deleting it still models a reboot, and has a record for
each consortium, company and node name. A node takes over the counter of 0.5.0 only if that follows its log's history. Another history may be another node's, so the disk is then unverified, as after a reboot.
