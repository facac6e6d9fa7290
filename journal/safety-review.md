# Safety review

The safety-critical packages were read line by line by someone who had not written them, asking what a dishonest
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

Pebble calls `Fatalf` with its mutex held when a manifest write fails. Recovering would leave readers and `Close`
blocked, and a hang is worse than a stop, so the process still ends. The message now names the cause and prints none of
the arguments that can hold private keys, and a test shows that the previous flush survives.

## Not fixed

- Any member can add 20,000 remarks to a container, after which its history no longer fits in one receipt; after 200,000,
  the holder at an earlier time must be found by paging. Receipts by position still work. A cap for third parties would
  not stop the holder.
- The default quota lets one company add 25 MB a second to every node, until governance lowers it.
- A customs company can grow a container's row to 16 KB with holds, which each later operation rewrites.
- A leaf's salt depends on its index only. After a restore, someone who holds the disclosure of a lost entry can test
  guesses of the new entry at that index, if a later proof shows its leaf hash.
- Other companies see a company's leadership terms, commit latency and the timing of its batches, which hint at its load.
- Reads from the archive check block checksums, not the Merkle root. Private segments are authenticated by their
  encryption; whoever can write to the store can alter a shared entry that a node shows, but not its receipt.
- A bootstrap could not tell that the company exists while all its other nodes were down. It now [waits for them](operations.md).
- An import row whose event time was corrected is a new move.
- A tokens file that no longer parses is logged, and its previous contents stay valid.
- The estimate of gRPC buffers can be lowered by a client that has a valid credential and intends to, and a REST body has
  no limit on its total number of list elements.
- With a `request_id_window` below a request's timeout, a node's own resend can run an id that is no UUIDv7 twice.
