# Figures and targets before release 0.3.0

"This version" is `d94e511` in the first table. [Performance](../docs/performance.md) explains the notation and the hardware.

## One machine

```sh
nerova bench --rate RATE --warmup 5s --duration 20s
```

This version and release 0.2.0 ran the standard mix alternately, three times each. Release 0.1.0 ran on an earlier day. Every answer was
checked, and the runs at 44,000 a second also read all entries back. Bold runs missed a limit.

| Writes a second | This version | Node cores | Release 0.2.0 | Node cores | Release 0.1.0 | Node cores |
|---|---|---|---|---|---|---|
| 44,000 | 20 / 109, 15 / 59, 15 / 62 | 12.7 to 13.0 | 17 / 61, 11 / 44, 13 / 49 | 15.3 to 15.7 | 15 / 44, 9 / 32, 9 / 34 | 11.7 to 12.8 |
| 360,000 | **75 / 231**, **69 / 173**, **63 / 182** | 21.2 to 21.6 | **187 / 393**, **81 / 168**, **58 / 150** | 21.2 to 21.6 | 45 / 113, 23 / 83, 42 / 116 | 17.6 to 17.7 |

Each commit waits for two syncs in a row, where release 0.2.0 waited for one. At 440,000 writes a second, this version falls behind the offered
rate. The [journal](cost-of-fixes.md) has those runs, and some on a busy host.

On an empty ledger, release 0.2.0 needs about a quarter more processor time than release 0.1.0, and its capacity is
lower. The time goes to the new custody rules, encryption, the index of record histories and the clients' hop through a follower.
One machine pays for each handoff 45 times. The [journal](regression.md) has the profiles.

Once the ledger exceeds the cache, release 0.2.0 is the faster one. The next runs used a fiftieth of the aged mix's full size, with
the cache cut to match. They alternated with a node that still had the storage and execution of 0.1.0.

```sh
nerova bench --workload aged --containers 1000000 --records 5000000 --request-ids 200000 --cache-size 8MiB \
  --rate 200000 --warmup 4s --duration 15s --request-timeout 15s --verify=false
```

| Writes a second | Release 0.2.0 | Node cores | Storage and execution of 0.1.0 | Node cores |
|---|---|---|---|---|
| 200,000, aged | 31 / 108, 29 / 120, 23 / 92 | 20.0 to 20.3 | **failed writes / 3,801**, **705 / 1,065**, **414 / 668** | 23.5 to 24.0 |

With five times that data and cache, three of six runs at 220,000 writes a second were within the limits.

## Targets

| | Target | State |
|---|---|---|
| T1 | Capacity on one machine of 600,000 a second, 440,000 aged, and three times the peers | Missed. The [peers](../docs/reference/benchmarking.md#comparing-with-etcd-and-smartbft) reached 170,000 [beside release 0.1.0](figures-0.1.md). |
| T2, T3 | 6 / 20 and 7.5 cores at 44,000 a second | Missed |
| T4 | Private p99 within 20% while two companies do their worst | Missed |
| T5 | 100,000 a second from 10,000 unbatched connections, aged | Not measured at that size. The largest company's share runs at 37 / 100 on an empty ledger. |
| T6 | 1,000,000 a second, aged, on 45 machines | Missed |
| T7 | Handoff p99 of 650 ms on three continents with 0.5% loss | Missed in 8 of 19 windows |
| T8 | Pauses of 250 ms for a killed leader, 750 ms for a silent one, 1 s for two proposers and 3 s for a reboot | Met except for the reboot |
| T9 | A node with an empty disk serves in 2 minutes at 300 million entries | Met by this version with [entries of about 12 bytes](cases-at-full-size.md), in 39 s. Not measured with larger ones. |
| T10 | A new company votes in 10 minutes at any age, and replays 500,000 entries a second | This version votes seconds after its start at [305 million small entries](cases-at-full-size.md). Replay reaches 180,000 to 420,000. |
| T11 | Latency, memory and restart independent of age; 2 local bytes for an archived record | The first three hold at a fifth of the size. The record index [stays local](../docs/operate/storage.md#sizing). |
| T12 | 80 and 96 stored bytes for a handoff | Met |
| T13 | 31 companies at 44,000 a second | Missed by 3 of the 31 companies |
| T14 | 90% of the peak rate under overload | Missed for handoffs |
| T15 | Leaders near their clients, and a pause of 1 s when a region is lost | The pause is missed. Placement is measured only on four companies. |
| T16 | Bookings on four voyages as fast as on 5,000 | Met |
