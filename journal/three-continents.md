# 31 voters on three continents

## The question

In virtual time, the [paced protocol](many-voters.md) gives 31 voters a handoff p99 of 386 ms at 2.65 MB/s. That model has no packet loss, no TCP and no
limit on processors, and one machine has neither loss nor packets of 1,500 bytes. With 0.5% loss on real connections, does every company stay within
3 MB/s and 650 ms, and within 900 ms with ten faulty? How long is the pause when a site is cut off? That takes one 4-core machine for each voter, and a
small one for each site's load.
