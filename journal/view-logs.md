# View logs: the voters' side of participant views

**Problem.** Every participant stores and executes the whole shared chain, and can compute its competitors' volumes from it. A view member must get every entry that
concerns it and no other, and must detect an omission without trusting one voter.

**Design.** Under rule version 6, the voters keep one Merkle log for each view member, and one public log. Each slot ends with a trailer that commits to all of them, so the
ordinary certificate covers every view. The [formats](../docs/reference/view-format.md) have the bytes.

| Part | Package |
|---|---|
| A contract names the audience, rows and references of an entry | `contract/audience.go`, `internal/contract/execution` |
| Logs, trailer, index, and the building of deliveries | `internal/storage/viewlog` |
| When to deliver, and what to refuse | `internal/agent/relay`, `internal/snapshot/join` |
| Deliveries and their verifier, without any part of a node | `internal/view` |
| A member without a node, for tests and benchmarks | `internal/testing/lightmember` |

## Choices

| Choice | Rejected | Why |
|---|---|---|
| A record holds only the rows that the contract adds | All writes, less a list of exceptions | A forgotten exception would leak the report log, which names other containers. |
| A member's leaf holds its name | Its id | A new member does not know its id, so a voter could show it another member's empty log. |
| The logs' heads are rows of the shared state | A field of the position; a write at each flush | Snapshots, backups, rebuilds and comparisons of states then need no code. The writes cost about 0.4 µs for each handoff. |
| A head holds the locations of its last records, and the lane writes each full page of 32 once | An indexer that follows the chain | That would hash everything twice. Pages never change, so the cold tier exports them. A node that has just joined serves the recent records at once. |
| A gap of the index is filled when a member asks for a page in it | At the join or the skip | Most voters are never asked, and the scan can be years long. The member meanwhile goes to another voter. |
| A new member starts from a public image, which is outside the public log | The public log from its start | Each approval repeats its proposal's row. Admitting 3,000 members with 21 approvals each would add about 60 MB, which each of them would download. A new image follows once the log has grown by twice its size. |
| A chunk proves only the rest of the log to its right | A range proof of both sides | The member has the left side. A live delivery then needs no hash of the log at all. |
| The verifier drops the records that a later delivery can precede | A buffer | Its whole state is two edges and three numbers. A catch-up repeats at most half of its bytes. |
| The trailer does not list the senders of the slot's batches | That list, which would make the index a function of one slot | Every member sees the trailer. A separate entry would be the trailer's sibling in each proof, and its hash is easy to guess. The filler of gaps follows the table instead. |
| An entry is proved under the node's own certificate | A size that the member names | With a chosen size, a proof has the leaf hash of a chosen entry. For the same reason, a converted member's fetch must name the end of a slot. |

**Failures.**

- The first filler of gaps kept the members of logs that had closed, and gave them batch records in the slot that opened the logs again. Seeds 13 and 14 of the model test found it; the first 8 had not.
- The pages of gaps first took a keyspace that the spooled blocks use, and a rebuild cleared those. The tests of rebuilds found it.
- A catch-up on a few large records waited a second for each chunk, because their count was that of a live delivery. A new member took 10 s instead of 0.4.
- Once old pages moved to the archive, a live delivery could wait for it, and all others behind it. Only a fetch reads the archive now.
- 5,000 light members that changed their voter after a fixed 2 s never all connected: each change is a handshake, and a node admits 200 a second. Their timeout now doubles.
- The first version copied each changed head three times, and the serving side hashed the tree of roots again. With a test contract, that cost 5.7 and 9.5 µs for each write at 3,000 and 5,000 members. Immutable rows, shared nodes and prefetched writes made it 4.0 and 5.2.

## Measured

All figures are from 4 cores of a machine with a load of 25 to 150, on which one SHA-256 node hash took 200 ns. None is from a quiet machine.

`BenchmarkHandoffs` runs the shared lane with the custody contract, in three runs. Its handoffs have no details, and it checks no signature. The participants have the scope `full` or `view`.

| Handoffs | Members | µs with `full` | µs with `view` | Stored bytes with `full`, `view` |
|---|---|---|---|---|
| Between voters, 384 in a slot | 3,000 | 1.8-2.2 | 2.3-2.5 | 20.4, 20.5 |
| Between voters, one in a slot | 3,000 | 6.6-10.8 | 9.2-11.4 | 148, 148 |
| Between members, each in its own batch | 3,000 | 7.8-9.5 | 20.4-22.0 | 139, 200 |
| The same | 5,000 | 8.8-10.9 | 18.0-21.8 | 138, 201 |

**A handoff between view members misses the target of 5 µs more.** A later profile had 7.8 µs: 3.7 for the logs, 2.8 for custody's audience and image, and 0.7 for the encoding. Most of it is cache misses.
Prefetching the heads took a fifth off the logs. What remains there is the hashing of each log's root and of the members' tree (1.2), the node hashes of the appends, which are not batched (0.6), and the copy of each changed head.
Without view members there is no entry and no row, and `BenchmarkVesselHandoffs` took 1.47-1.61 µs against 1.45-1.54 before, in five alternating runs.

`BenchmarkViewDeliveries` serves all members from one node. A member that sends and receives two handoffs a second gets 2.8 deliveries, which take the node 30 to 40 µs each, and 3.9 kB.
That is with 3 signatures; 21 would add 3.3 kB. Over half of the time is the scan of all subscribers after each slot.

Four voters of one node also served light members in one further process, on the same 4 cores, with a link rate of 1,000 Mbit/s. These are single runs, in which no delivery was invalid.

| Members | Admission | All connect and register 40 containers | p50 / p99 of 500 handoffs a second | Each voter | All commit after two voters' restart |
|---|---|---|---|---|---|
| 3,000 | 21 s | 35 s | 67 / 401 ms | 0.5 cores, 520 MB | 8 s |
| 5,000 | 36 s | 49 s | 57 / 255 ms | 0.5-0.7 cores, 600-920 MB | 18 s |

The voters' memory was not examined. The first member loaded 6.3 MB of image and public log in 0.4 s, and the others copied its public edge; a benchmark must do the same, or download that for each member.

## What a view member still learns

- The size of the chain and the times of slots, and so the total volume.
- The ids of the other view members in the audience of each entry that it receives.
- When the member with the adjacent id has gained a record, because that leaf is its sibling in the tree of roots. It does not learn how many, or what.
- The leaf hash of the entry before a trailer, or beside a referenced entry. Shared leaves have no salt, so it can test a guess of that whole entry. The first entries of a batch hold encrypted request ids, and details are encrypted too; other entries have only their fields' entropy.
- All transactions and rows of custom contracts. One that copies custody's state into its rows or outputs publishes it.

## For the member's node

- `view.Verifier` needs only a `Position` and a keyring to be stored. Subscribe with `Position.GetRequest`, in a message of the keyring's epoch. A subscription has one answer: epoch ends, one part of an image, records, or a refusal.
- The keyring runs ahead of the records during a catch-up. The configuration of a record is the last one in the image or the public log before it.
- `ErrInvalid` names a faulty voter, and `ErrStale` does not. `CheckTime` and `IsBehind` expose one that withholds; heartbeats give the other voters' certificates, as for a full member.
- After an `AbandonedError`, rebuild the position from the kept records with `AddImagePart` and `AddRecord`. A member in an epoch that a recovery has replaced must return to the earlier keyring; `KindRecoveries` tells it. No delivery follows a recovery until the next slot. A recovery retires keys in governance's rows without a record.
- A member's own records can be older than its image. Public entries before the image are not in its view.
- A converted member can fetch the whole chain up to the end of the slot of `ConversionIndex`, and its log starts with the next slot. A member that returns to the scope `view` continues its old log, so it reads that from position 0. The slot that converts the last view member has no trailer.
- A record of the public log holds its rows verbatim. Any other goes through `custody.ApplyRecord`; see [its entry](custody-audience.md).
- `KindEntryRequest` fetches a referenced entry, a grant or a disclosed entry, and `Verifier.VerifyEntry` checks the answer.
- The API omits `ConversionIndex`. A conversion to `full` opens a snapshot as an admission does.
- Until a node can follow a view, `consortium.NewViewScopeError` is its status, its refusal of shared writes, and the error of its bootstrap. Remove those three, and `KindViewScope` unless the node needs it to learn its scope.

## Not built

- An image holds all rows of the custom contracts, and is built in memory within one slot. With gigabytes of such rows, that slot is slow. A row of over 3 MiB from before the first view member does not fit into a frame, so no new member could load the image.
- Every view member receives each approval of a proposal with its row. A bulk admission is thus expensive for those that are online.
- The simulator has no view members, and no voter has a Byzantine mode for deliveries. The verifier's tests change genuine deliveries instead.
