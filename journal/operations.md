# Operations

An earlier attempt to follow `docs/operations.md` on three machines, and the [safety review](safety-review.md), left four defects.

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
