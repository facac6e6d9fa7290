# Power losses with one sync a commit

## The question

On one machine, a killed node keeps its page cache, so only the simulator's model of a disk has tested the log with one sync and four syncs in flight.
When a real file system drops the unsynced writes of all nodes of a company under load, is an acknowledged write lost, and does the company restart
without an operator? Three machines for the nodes and one for the clients can answer that.

## The run

At `6271108e`, four companies of 5, 3, 3 and 3 nodes, two with `raft` and two with `paxos`, shared three 4-core machines. `nerova history record --profiles`
offered 10,000 writes a second for 190 s. All three machines lost their power eight times, once only 3 s after a start, and one machine once more.
The last four losses had each disk capped at 3,000 operations a second. Each start came 2 s later, without the nodes' sync counters.

The checker found no violation in 217,317 recorded calls and 2.4 million cases of the background load. No operator was needed. The longest pause was
3.9 s for private writes and 4.4 s for handoffs, including those 2 s.

## What it does not show

Those disks keep a direct write even without its sync, and never tear a block. The chains and the state lost their unsynced writes, but no node reported
an uncertain tail of its log. Torn and reordered frames are therefore tested only by the simulator, and by the tests that damage files.
