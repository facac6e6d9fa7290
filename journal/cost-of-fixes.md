# What the correctness fixes cost

Release 0.2.0 (`342f113`) and `9ba105e` ran alternately, three times each, with 9 x 5 nodes on one otherwise idle 32-core EPYC machine:

```sh
nerova bench --rate 44000 --warmup 5s --duration 20s
```

| | Private p99 in the worst window, ms | Handoff p99 in the worst window, ms | Longest pause of handoffs, ms | Node cores |
|---|---|---|---|---|
| 0.2.0 | 16.4, 9.8, 9.8 | 47.1, 39.2, 36.6 | 85, 80, 64 | 16.2, 15.8, 15.3 |
| `9ba105e` | 9.9, 9.8, 9.7 | 36.1, 37.4, 36.9 | 100, 116, 92 | 15.8, 15.5, 15.9 |

Latency and processor time do not differ beyond the spread of the runs. The longest pause of handoffs is about 25 ms longer in these runs; we did not
look for the cause. Each run read back about 1.9 million entries without a violation.

The standard mix does not show the extra round of consensus for corrections and dated movements, or the costs of restores and repairs.
Each `bug-*.md` file states the cost of its own fix. The figures at 440,000 writes a second and on separate machines were not measured again.
