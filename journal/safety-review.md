# Safety review

The safety-critical packages were read line by line by a model that had not written them, asking what a dishonest
company, a crash or bad input could do. Each fix below has a regression test. Timings are from a shared machine.

## One company could stall or fill all the others

**Expensive transactions.** A quota counts transactions, and all were assumed to cost about a microsecond. An invalid
governance proposal of 20 bytes cost 0.16 ms with four members, so one batch of 10,000 held every node's apply goroutine,
and with it every private write, for 1.6 s. A proposal with 12,288 prefixes cost 466 ms, because the overlap check was
quadratic; it now costs 12 ms. False evidence costs up to two signature checks.

| Option | Verdict |
|---|---|
| A counter in the contract's state | A rejected transaction's writes are discarded, and rejected ones are the attack. |
| A budget for each slot | Needs no state, but 200 slots a second multiply it. |
| A weight in the quota | The agent would have to know the contracts, and only the proposer enforced quotas. |
| **A rate limit in the executor, by the shared chain's time** | Deterministic, and open to outside contracts (`contract.RateLimiter`). |

The first version broke `nerova audit`: the audit rebuilt the limit's rows, and the node's digest left them out.

**Quotas.** They ignored bytes (64 KiB payloads at the link's 256 MiB/s, stored for good) and batches (one signature
check each). Nobody checked the proposer, which could exceed its own quota for as long as it served the others, and a
valid block could hold 2.3 million two-byte transactions. Now bytes and batches are charged, a block holds at most
147,000 transactions, and voters complain about early batches. Refusing to vote for an early batch was rejected: voters'
quota clocks differ, so a correct proposer's slots would stall.

## Outcomes depended on the Go release

A rejection's reason is hashed into the chain. `%q` prints a character only if the release's Unicode tables have it, a
proposal's CAs went through `crypto/x509`, and two reasons held other libraries' error texts. A company could have
committed a transaction whose entry differs between releases, which stops a node with `ErrDiverged` during an upgrade,
catch-up or audit. On the private chain, the nodes of one company would have computed different anchors. Reasons now use
`%+q` and fixed texts, and CAs are parsed at the API instead. This was found by reading; only one Go release was run.

## Wrong results and losses

| Finding | Fix |
|---|---|
| An import row without an event time moved a returned container again if its seal, location or type was corrected. | It is rejected as `ambiguous_row`. The price: each new file without times needs `--batch`. |
| Any member could put a `LOAD` or `DISC` of any container into everyone's DCSA feed, by a remark or, with an accomplice, a correction. An event names no sender. | Only the holder's remarks, inspections and the real parties' corrections count. |
| A node directory that was copied again could be bootstrapped again, and could vote under its old id with an empty log. | The peers are asked first. A late founder joins as a learner. |
| A restored company adopted the membership of a survivor of the lost generation, whose version was higher. | A generation starts above every earlier version. |
| A second `Discard` deleted the storage that the first had set aside, possibly the only copy. | The one with more chain data stays. |
| Only the called node checked its disk. A full leader refused the whole company's writes, and one node with room let a majority fill up. | Nodes report a full disk, a full leader hands over, and all refuse without a majority. |
| A proposal that emptied a member's roles or prefixes was shown to approvers as `null`, which means unchanged. | It shows `[]`. |

## The client listeners

| Finding | Fix |
|---|---|
| A read credential could send anchor batches, by asking for receipts. | That needs `write`. |
| A browser presents a client certificate for another site's form too. | A cross-origin write needs a token. |
| `/readyz`, which needs no credential, showed the size of the company's ledger during a catch-up. | It shows a percentage. |
| grpc-go reads 16 MiB of headers before authentication, and keeps idle connections for ever. | 64 KiB and 2 minutes. |
| One 17 MiB message of empty transactions decoded to 1,436 MiB. | List elements are counted first. |
| gRPC buffers had no node-wide limit. | An estimate for each connection; the largest is closed. |

grpc-go has no hook between a message's length prefix and its end. A counting buffer pool cannot refuse, and does not
know the connection. Parsing HTTP/2 beside the library would be exact, but has to follow resets in both directions.

## Pebble's fatal errors

Pebble calls `Fatalf` with its mutex held when a manifest write fails, so a full disk could end a node with a panic.

| Option | Verdict |
|---|---|
| Recover the panic | Readers and `Close` stay blocked, and a hang is worse than a stop. |
| Return from `Fatalf` | Pebble forbids it, and would go on from a half-updated version. |
| **Hide the failure from Pebble** | Its file system sets the store's sticky error, and from then on drops writes to the manifest and all removals. The disk stays as after a crash, and the node stops with an error. |

The first version covered manifests and markers only. A test that fills the disk at each operation in turn then found a
second panic: an `Open` that fails late, as on its options file, closes the file cache, and a compaction still starts.
Every file but a table is now covered.

## Findings that were first left open

**Shared segments in the archive** were read under block checksums only, which a writer to the store can recompute.
Checking the root would cost a proof for each block read. They are now encrypted and authenticated as private ones are,
which also removed a branch.

**Leaf salts** depended on the index alone, so after a restore the receiver of a lost entry's disclosure could test
guesses of its successor. Adding the generation would have needed the generations' first indexes wherever a segment is
verified, before any state exists. The salt now also covers the entry's XXH64, which needs no state: 56 to 59 ns for 240
bytes, against 30 to 45 ns for an empty entry. The hash need not resist chosen collisions, because it is encrypted, and
whoever could aim at one already knows the entry.

**A node's own resend** could run an id that is no UUIDv7 twice. A minimum window would not do, since a copy can be
delayed without bound. An age in the record would drop the first request after an idle time above the window. The
record names the expiry bucket that was open when the call began, and apply drops a copy once that bucket is forgotten.
The price is 1 to 4 bytes a request.

**An invalid tokens file** kept its previous contents, so a revocation with a typo did nothing. Refusing everyone turns a
typo, or a half-copied file, into an outage, and a grace period only delays one of the two harms. Each `[[tokens]]` table
is now parsed by itself, and an earlier credential stays valid while its own table does. The others get a retryable error.

**An import row with a corrected event time** moved a returned container again. A tolerance around the old time would
miss a wrong month, and comparing the other cells would refuse every shuttle run. Every earlier move took place before
the container came back, so a second move to one receiver must be dated after that. The price: if the return has no
event time, its commit time counts, and a late import of a real move before it needs `--batch`.

**Remarks** of any member could push a history beyond a receipt, and beyond the search for an earlier holder. A cap would
also refuse honest remarks, needs a counter in each row, and leaves movements, offers and proposed corrections. Instead
a holder change links to the previous one, and stores that link only if other entries lie between. The search follows
these links, and a history that is too long is proved as its holder changes, under another field name. A handoff after
a handoff has the same bytes; its time was within the noise of a busy machine (380 to 1,350 ns on either side). `GetHolder`
now returns the holder change, and no longer the container's last entry.

**A REST body** has the same limit on list elements as a gRPC message.

## Review of the work on speed

Someone who wrote none of it read the changes for speed. No broken promise was found in them:

| Change | Why it holds |
|---|---|
| An answer from a certificate that is not committed | The leader has applied that very checkpoint, and n - f companies signed it after their own commit. Only receipts read the certificate, and they wait. Another node can say `PENDING` meanwhile. |
| One slot at a time, and the successor's short timeout | Both affect only when a company proposes or complains. The short timeout applies to f - 1 views in a row. |
| Reused buffers | Outcomes, state rows, chain entries and request records are copies. A stream's buffer is released after `Submit` has copied it, and the SDK reuses a batch only if one attempt was answered. |
| The leader's frames in private blocks | A frame with any byte of a refused request is not stored, and a retry's bytes are in the chain already. Block and segment ends follow from the log alone. Receipts and disclosures hold entries, never blocks. |
| SHA-256 in assembly | Every length up to 18 blocks is compared with `crypto/sha256` on both paths, and it is fuzzed. A machine without AVX-512 tests only the fallback. |
| Fault tests | No limit, seed or workload was loosened. Scenario 2 runs 100 ms longer, and so kills the leader at more outputs. The agent's tests stop their clock at the earlier answer, as clients do. |

Running the tests on four to six loaded cores, and the open findings, gave these fixes:

| Finding | Fix |
|---|---|
| A rejoined node reported `follower` once the joint change began, while its old replica id still counted among the outgoing voters. Stopping the next node on that report cost the majority, which failed an `e2e` test once. `node add --wait` had the same gap. | It is a learner, and not ready, until the change ends. |
| A recording that ended within a second of a node's removal used the cached profile, and reported that node's ledger as lost. | It reads the profile again. |
| A flipped bit in the last manifest record looked like an incomplete write. | An incomplete write ends early or has a sector of zeros; any other invalid record is damage. No flipped bit of the test's manifests costs a flush now. |
| Founders with unequal `peers` gave one replica id to different nodes. | They refuse each other's votes and say why, and a leader's list replaces the other. Asking every peer, as a bootstrap does, would make a restore wait for all nodes at once. |
| A client process with a long run queue dialed its other nodes again and again: 12 times in 8 s for one client. Counting ticks was meant to prevent that, but a timer's goroutine skips the run queue, so the ticks stayed punctual while the reply waited. | A tick that follows a ping, and the delay between dials, first pass through the run queue. A generator with 6,000 clients on one core, offering 30,000 a second for 10 s, alternately: before, 4,466 and 623 a second committed and it had not finished after 70 s; after, 11,004 and 20,425. The shared machine opened 231,000 and 166,000 connections in the first two, and 16,000 and 13,000 in the others. |
| A test of the intake crashed when it ran twice in one process: a pooled Zstandard encoder outlived its `synctest` bubble. | The test empties the pools. |
| `GetRequest` and `GetReceipt` sent a position header for each of their queries, the oldest first. | Only the last is sent. |
| grpc-gateway wrote plain text into the JSON log, for a malformed `Content-Type`. | It goes to the node's logger. |

## Review before the release

Someone who wrote none of it reviewed the two schedule changes of the [independent check](independent-check.md), the assembly and the open findings.

**Three epochs instead of four.** In that run all shared writes stalled from about 32 to 35.3 s, and the third change was sent from 35 s. The run kept no
outcomes of approvals, so that the second change was still open then is an inference. The mechanism is reproduced on the contract and on real processes: an
approval names an epoch, so a change whose approvals straddle the end of one never has n - f. No change with n - f approvals in one epoch is lost. Carrying
approvals over was rejected, since a company approves a change to one configuration. Spacing the changes apart weakened the check, and hid the first finding below.

**The vouch after two lost disks.** Three logs of five after a reboot are a bare majority. If a write was on the two lost disks and on one that was then
restored, the three would elect a leader without it, and they cannot tell that from three current disks. Once both learners are committed, every later write
is on all three, so a learner that answers could probably stand in for the extra voter of rule 3. That was not built: it changes the recovery quorum for a
triple fault, and a reboot before that commit would still wait. The schedule's vouch was too wide, because it covered any company without a leader.

| Finding | Fix |
|---|---|
| An approval that followed the enacting one in the same slot was committed, as "1 of 7" of a proposal that could never take effect. One that completed a second proposal was an `invalid_change`. | Both are `wrong_epoch`, whose reason says what to do. |
| The manual and the status said that a majority plus one of the *nodes* restarts a company, although all five were up in those runs. | They say that a node which replaces its log does not count. |
| After the leader's acknowledgement, a linearizable `GetRequest` on another node said `PENDING`, so `nerova request get` failed for a committed write. | An applied request waits for its certificate, up to 5 s and half of the caller's deadline. |
| The leader's `certified_size` was below a write that it had acknowledged. The status also took its position before it checked that the node serves; that race has no test. | It counts the uncommitted certificate, and reads the position afterwards. |
| An S3 upload had no checksum: over TLS, minio-go 7.4.1 sends none unless asked. The uploader reads its copy back before it deletes its file, but a damaged upload could replace the copy that another node had just verified, and leave the uploader's file as the only one until its retry. | `Content-MD5`. The library then holds the object in memory, up to about 128 MiB. A trailing CRC would stream, but needs a store that supports trailers. |
| A new leader accepted connections before it knew any CA, and logged "peer certificate rejected". | Until then it refuses them before TLS, as a follower does. |
| Retiring a CA closed a removed node's message connection, but not an open catch-up stream, on which it could go on asking for private segments. | Streams are closed too. |
| For a removed machine that is not trusted, the manual named only the signing key and the CA. That machine has also seen tokens, and can overwrite the archive. | The manual lists the steps, and an `e2e` test follows those for keys and tokens. |

The watch, the DCSA feed, the console and backups read applied entries and no certificate, and receipts already waited for theirs.

**The assembly** had no defect. The CPU test covers the OS's support for the registers, and only AVX-512 F and BW instructions are used. 41,000 fuzzed
batches and 48,000 under stack growth, garbage collection and profiling signals matched `crypto/sha256`. The arm64 prefetch passed the state's model test
under QEMU, and `go vet` passes for arm64, riscv64 and macOS. One gap was in the tests: removing the spare capacity that short lanes read failed none.
A test now puts the batch in front of a guard page.

## Review of the contracts

Outcomes freeze with the release, so a model that wrote none of it read the contracts, the executor, the configuration and the receipt verifier.
Each change to the code has a test that failed before it.

| Finding | Fix |
|---|---|
| The row that caches an agreement from `accepts_from` equaled that of an explicit `agree`. A company that was removed and added again without that agreement still received containers with no offer, but only from givers that had used it. | The row now says "the configuration decides". `BenchmarkHandoff` took 362 to 517 ns, against 335 to 470 before, on a shared machine. |
| An agreement with a removed company could not be revoked, and applied again on its return. | `revoke` takes a non-member if the agreement stands. Taking any name would let a typo commit. |
| Confirming a reversal moved custody to a giver that had left. | `unknown_company`, as for a handoff. |
| A company could put a committed "handoff" into its private chain, and its disclosure verified. | A disclosure that names a built-in shared contract is invalid. |
| Any member could name a shared contract before it was installed. Nodes with and without its code, or a later replay, then gave different entries. | `contract.Activatable` names its first epoch. A list of contracts in the configuration would also do, but changes three formats. |
| A private contract saw a new configuration only from its certificate, which has no position, while the audit used it from its entry. No built-in one reads it. | Both use it from its entry. |
| No fixture held a handoff between companies or pinned the rejections' reasons: the first fix changed a state row, and they still passed. | `contract/testdata` holds outcomes of every action and code, and a configuration with characters whose JSON escapes could change with the Go release. |

Refusing a removed company's name for good would have avoided the first two. It would also strand the ledger of a company that was removed for an outage,
and n - f companies can take over any name by replacing its key. So a name stays one identity, and the manual says what it resumes.

## Not fixed

- The default quota lets one company add 25 MB a second to every node, until governance lowers it.
- A customs company can grow a container's row to 16 KB with holds, which each later operation rewrites.
- Other companies see a company's leadership terms, commit latency and the timing of its batches, which hint at its load.
- The estimate of gRPC buffers can be lowered by a client that has a valid credential and intends to. This was [fixed later](bugs/bug-cancelled-streams-exceed-memory-budget.md).
- Once a member has added 20,000 remarks to a container, its other remarks and corrections are proved one by one, by
  position. Two companies together can still exceed a receipt, by handing a container back and forth.
- An import row that is "corrected" to a time after the container's return cannot be told from a new move.
- A removed node's certificate works until the CA is rotated. Refusing non-members would not hold: a lagging node must
  accept a leader that it does not know yet, so the holder could pose as one. A revocation list would miss the
  certificates of earlier renewals. The holder also has the signing key, so the manual's rotation is needed anyway.
- Two groups of founders that share no node, each a majority of its own `peers`, can both elect a leader.
- Zeros over the whole of a last manifest record, or its truncation, still look like an incomplete write.
- Two dishonest companies can keep a false claim from being annulled, by handing it between them, until they are removed.
- A company that loses the customs role keeps its holds, and nobody else can lift them until it is removed.
- A member that approves another's proposals keeps them open, and counted toward that proposer's 16, until the epoch ends. Any other company can still propose.
- Expired corrections keep their rows until a party declines them, and any member can propose one to any other.
