// Package bench generates a mixed open-loop workload, checks
// every answer against a model, and measures latency from the intended send
// time. It drives any system through the Target interface.
//
// See docs/reference/benchmarking.md for the workloads and the report.
//
// # Handoffs
//
// A handoff has an event type, a time, a location, a load status and a seal. In the standard mix its time is a whole
// second, and it is conditional if it recurs within that second. A container has one handoff in flight at a time, so
// a sender takes an idle one of the drawn popularity.
//
// Each company receives as many containers as it sends, so none sends over half of the handoffs. While it has under a
// quarter of its share of the idle containers, another company sends its handoffs. Below 5 and above 26 companies,
// only the ratio of the largest share to the smallest holds.
//
// # Repeated runs
//
// A run first registers the missing containers and rebalances the rest. A later aged run preloads only missing
// records, and so adds no request ids. The aged mix's containers have the category letter J, so the two mixes share
// none.
//
// # Backlog
//
// An aged run samples each node's unfinished work 12 times, and takes the minimum in each third of the run. If that
// rises twice by more than a tolerance, the report's backlog_growing is true. The tolerances are 5,000 entries of the
// history index, half a flush, 4 unmerged runs and 3 s of backup lag. A node that does not answer is not judged.
//
// # Resources
//
// To keep its own stalls out of the measurement, the generator uses only the processors that it needs, and
// preallocates its heap: 4.4 GB at 440,000 writes a second, and at most a quarter of the memory. GOMAXPROCS overrides
// the first, and GOGC or GOMEMLIMIT the second.
//
// It remembers at most a million keys of each company, and 36 bytes for each container. Verification takes 4 bytes
// for each private write and 8 for each handoff. A minute with 10,000 connections needs that many file descriptors, 4
// to 5 cores and 8 GB.
package bench
