# Operations

An earlier attempt to follow `docs/operations.md` on three machines, and the [safety review](safety-review.md), left four defects.
They come first here, and then the runs that followed the whole manual.

## A long-lived client

The history recorder lost a company whose CA was rotated. The SDK's `Client` had been fixed for this by reading the CA
file for each connection that it opens, but the recorder holds a connection from `client.Dial`, and gRPC reconnects that
by itself with the TLS configuration of the first handshake. Neither followed node changes: a client failed once the last
node of its first profile was replaced.

| Option | Verdict |
|---|---|
| The recorder dials again after an error | Leaves the defect for every other caller of `Dial`. |
| Nodes tell clients the members' addresses | The membership holds company addresses only. The address at which a client reaches a node can differ for each client, and an idle client would still miss a whole replacement. |
| **`Dial` loads the TLS files for each handshake, and a client follows its profile's file** | Uses the files that the operator distributes anyway. |

A profile that the program has changed after loading it is not followed, or a reload would undo the change. Copies of a
profile share one cache, so 10,000 clients parse the file once a second, not 10,000 times.

## Commands during an election

`node transfer-leadership` took one survey of the nodes, and failed if none of them led. `add`, `remove` and `replace`
could pick the node that had just been removed. They now wait for an answer from a member that holds a current leader's
report. Without a name, and with a leader that the profile lacks, the command names a healthy follower itself.

## Three seconds to stop

When all nodes of a company got SIGTERM, the leader began a transfer to a follower that was exiting, and then waited for
the whole drain timeout to hear of a new leader. The drain now ends when no majority of the voters is connected, because
neither the transfer nor an open request can then finish. Time until the last exit, in eight runs each, under 2,000
writes a second on a shared machine:

| Nodes | Before | After |
|---|---|---|
| 3 | 3.05 to 3.08 s, and once 0.16 s | 0.05 to 0.13 s |
| 5 | 3.04 to 3.09 s | 0.05 to 0.13 s |

## A bootstrap while the peers are down

Founders have fixed replica ids, so a second bootstrap of a node that lost its disk makes a voter with an empty log.
The bootstrap asked its peers, but took silence for "new", which it had to: in a real founding, no peer runs yet.

| Option | Verdict |
|---|---|
| Refuse without a flag | The founding steps would always pass the flag, and the mistake is to repeat the founding steps. |
| Wait for a majority of the founders | Two replaced machines of three would found an empty company beside the real one. |
| **The bootstrap listens too, and waits until every founder has confirmed that it has had no election** | A company that has run has a founder that says so or is silent. |

The cost is that all founders must be up at once. A query also confirms its sender, because otherwise the first node to
finish would exit before the others had asked it. `--assume-new` keeps the old behaviour, and the sandbox uses it on keys
that it has just generated. The marker beside the configuration is now written last, since a bootstrap that is killed
while it waits must be repeatable.

## The manual on three machines

A script ran the manual's commands on three virtual machines of 4 cores, from the release archive, as the user `nerova`.
Four companies shared the machines: one of five nodes and three of three, one of them on `paxos`. One `history record`
covered all of this, with no wait between the steps except a second for a copied credential:

1. 5 to 7 nodes and back, the leader first, with a transfer straight after its removal.
2. Every node of one company replaced, the first while dead. A disk replaced. All nodes restarted in turn.
3. Certificates renewed. Write, read-only and certificate credentials issued and revoked.
4. A signing key and a CA rotated online, and another company's while it was stopped.
5. Two companies down, which `status` named. One returned as a bare majority with no sync counters, and was vouched for.
6. Roles, prefixes, a quota and f changed; an approval withdrawn. A new disk and a new node after the rotations.
7. A fifth company added and removed, and its container annulled. Receipts of epochs 0 and 14 verified, and an audit.

| Run | Engine | Writes a second | Recorded operations | Entries of the load verified | Violations | Other result |
|---|---|---|---|---|---|---|
| 1 | `pbft` | 10,000 | 77,438 | 1,078,960 | 0 | The script did not find the sync counters. No step 6 disk or node yet. |
| 2 | `fastbft` | 10,000 | 62,935 | 1,021,778 | 0 | An error in a log, and a slow stop; see below. |
| 3 | `pbft` | 20,000 | 82,740 | 3,386,452 | 0 | The script's own timeout stopped the nodes during the audit. |
| 4 | `pbft` | 20,000 | 75,303 | 3,219,810 | 0 | Clean |
| 5 | `fastbft` | 10,000 | 74,460 | 1,545,907 | 0 | Clean |
| 6 | `pbft` | 10,000 | 65,725 | 895,488 | 0 | Clean, on commit cc0bf25, after the later tuning and fixes. |

In runs 4 to 6, no request of the load was refused or left unknown, no command failed, no node logged an error, and no
log or metric held a record key or a token. The longest pauses were 4.5, 3.5 and 2.2 s; step 5 stops two companies on
purpose. Fourteen nodes and the recorder shared 12 cores and a tunnelled network, so the latencies say nothing of a real
deployment. Reading every node's ledger afterwards took about as long as the run at 20,000 writes a second.

| Finding | Fix |
|---|---|
| The release printed `(devel)` as its version, because `GOFLAGS` had `-buildvcs=false`. | The release script sets the flag, and the installation test requires a version. |
| A copy as root, followed by `chown`, left `tokens.toml` unreadable for a moment, and that node accepted nobody. The manual gave the owner only for the founding. | It gives one `rsync` command, which sets the owner and then renames. |
| A removed follower took 3.2 s to stop. It learns of its removal about 0.75 s late, and a draining node no longer gave up its open requests then. | It does. The slowest stop in runs 4 and 5 took 1.2 s. |
| A recording had a fixed length, and Ctrl-C discarded it. | With `--profiles`, the first signal ends and checks it. |
| After node changes, the `peers` in the nodes' files differ, and a restore takes its members from them. Found by reading. | The manual says to make them equal, and an election checks it (`safety-review.md`). |

## The systemd unit

Those machines have no systemd as process 1, so the unit ran in a Debian 12 guest (systemd 252) under QEMU's software
emulation, with three nodes of one company and no load. It needed no change. It survived a rolling restart with no failed
write, a certificate renewal, an emptied data directory and a reboot, and a backup worked beside it. With one node
stopped and two killed, systemd restarted the two and they elected a leader, so the sync counters in `/dev/shm` outlast
the process under the unit's sandboxing. CI does not repeat either run.
