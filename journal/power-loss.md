# Power losses with one sync a commit

## The question

On one machine, a killed node keeps its page cache, so only the simulator's model of a disk has tested the log with one sync and four syncs in flight.
When a real file system drops the unsynced writes of all nodes of a company under load, is an acknowledged write lost, and does the company restart
without an operator? Three machines for the nodes and one for the clients can answer that.
