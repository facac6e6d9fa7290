# Journal

Each file records one design decision: the problem, the options with their numbers, and the wrong guesses. A file describes its own time;
the [manual](../docs/README.md) describes the present. [bugs/](bugs) has a note for each bug: who found it, its symptom and cause, and its fix and test or the failed attempts.
The [known issues](../docs/known-issues.md) say which are still open.

## Between companies

- [Which of CAPER's three global orderings](global-ordering.md)
- [Two global engines on one core](global-engines.md)
- [Weaving without reserved positions](weaving.md)
- [Pacing blocks](block-pacing.md)
- [Pacing by the processors' utilization](utilization-pacing.md)
- [Pacing by measured queueing](queueing-pacing.md)
- [Announced proposals](announced-proposals.md)
- [The path of a handoff](handoff-path.md)
- [Replacing a dead, slow or censoring proposer](proposer-replacement.md)
- [The order of proposers](proposer-order.md)
- [Pacing many voters](many-voters.md)
- [Approvers name what they grant](named-privileges.md)
- [Participants as rows of the shared state](participant-rows.md)
- [Relaying for participants](relaying-for-participants.md)
- [A participant's connections](participant-connections.md)
- [View logs: the voters' side of participant views](view-logs.md)
- [A member with a weak machine](weak-members.md)
- [Links between companies over real networks](links.md)
- [Ordering over real links](real-links.md)
- [31 voters on three continents](three-continents.md)
- [The scale target](scale-target.md)
- [Catching a company up from the others](company-catch-up.md)
- [Governance and quota debt](quota-debt.md)
- [The byte quota](byte-quota.md)
- [A second batch sequence for governance](control-sequence.md)
- [A shared time that is ahead](shared-time.md)
- [Certificates and key rotation](certificates.md)
- [State commitments and joining from a snapshot](state-commitments.md)
- [Pinned snapshots](pinned-snapshots.md)
- [Rule versions](rule-versions.md)
- [Readiness and offline recovery](dead-ends.md)

## Inside a company

- [One write pipeline, and forwarding without a resend timer](write-pipeline.md)
- [Log output, nameservers and proxies](ordinary-infrastructure.md)
- [Admission under overload](admission.md)
- [One budget for background work](background-budget.md)
- [Where the backlog of an overload forms](overload.md)
- [The queue of custody requests](preparation-queue.md)
- [Work that grew with a history or with deletions](skipped-work.md)
- [Refusals that pass through the log](final-refusals.md)
- [The memory of requests and responses](request-memory.md)
- [The audit, the export and the Python batcher](other-interfaces.md)
- [Expiring credentials and the access log](access-control.md)
- [Request id expiry](request-id-expiry.md)
- [Request ids in the private chain](request-journal.md)
- [Two lanes](two-lanes.md)
- [What a local engine does, and what its host does](local-engine-seam.md)
- [Multi-Paxos as the second local engine](paxos.md)
- [Sending each entry at once only to a quorum](quorum-replication.md)
- [Read replicas](read-replicas.md)
- [Relaying the log through followers](relaying.md)
- [One rule for choosing the leader, and timeouts that grow](leader-choice.md)
- [Masking one slow node](slow-nodes.md)
- [Detecting a failed or unfit leader](failover.md)
- [Voting with a disk that may be old](stale-disks.md)
- [Power losses with one sync a commit](power-loss.md)
- [Slow links and disks inside a company](slow-links.md)
- [A thousand watches](watches.md)
- [Detecting stalled writes](stall-detection.md)
- [Transport between nodes and companies](transport.md)
- [Operations](operations.md)
- [Reducing `node` to assembly, and protocol 5](node-assembly.md)

## Storage and repair

- [The write-ahead log](write-ahead-log.md)
- [One sync for each commit](one-sync.md)
- [One sync for each commit, with a stamped copy](stamped-copy.md)
- [Failed syncs](failed-syncs.md)
- [The chain's segment format](chain-format.md)
- [Compressing a private value once](precompressed-blocks.md)
- [Segment revisions, for erasure](segment-revisions.md)
- [The state store](state-store.md)
- [Own tables in place of Pebble](state-tables.md)
- [The resident row table](row-table.md)
- [What the contracts store](contract-state.md)
- [Copying a node's storage](catch-up.md)
- [Finding a node that differs, and repairing a log](comparing-nodes.md)
- [Repair that never makes things worse](repair.md)

## Backup and restore

- [Archive and backup](archive-and-backup.md)
- [The cold tier](cold-tier.md)
- [Using an object store](object-store.md)
- [Continuous backup](continuous-backup.md)
- [Lineages](lineages.md)
- [Restore ids](restore-ids.md)
- [Recovery ids](recovery-ids.md)
- [Rejoining with abandoned entries](rewinds.md)
- [Skipping to a snapshot](skipping-to-a-snapshot.md)

## Custody, import and clients

- [Custody's second rule version](custody-rules.md)
- [The hooks with which rule version 6 extends custody](custody-extension.md)
- [The operator of a leased container](operator.md)
- [Confidential details](confidential-details.md)
- [Disclosures](disclosures.md)
- [Handoffs in one round](one-round-handoffs.md)
- [The report log](report-log.md)
- [Atomic requests](atomic-requests.md)
- [Bookings: increments, history and a feed](bookings.md)
- [Lists and reads of records](record-reads.md)
- [Reads that made the ledger grow](reads-that-write.md)
- [Importing a file at most once](import.md)
- [Comparing a file with the ledger](import-on-the-node.md)
- [Import: stored facts instead of stored guesses](import-facts.md)
- [Import: declared copies, and no invented meanings](import-copies.md)
- [The structure of a CSV file, and typed shared values](csv-structure.md)
- [The client API and the SDK's batching](client-api.md)
- [Which node a client uses](client-placement.md)
- [The Python client](python-client.md)
- [Lists of containers, and their index](container-lists.md)
- [The time in the yard](time-in-the-yard.md)
- [The feed of effective events, and the sinks](event-feed.md)
- [The console's states and refreshes](console.md)

## Measurements

- [The baseline](baseline.md)
- [Capacity and latency on one machine](performance.md)
- [The CPU cost of one apply](apply-cost.md)
- [Stalls during merges](tail-latency.md)
- [Executing a block at a time](batch-execution.md)
- [Capacity under rule version 4, and each stage's floor](capacity-floors.md)
- [Where the time goes on 45 machines](time-breakdown.md)
- [The cloud case on separate machines, after the pacing](separate-machines.md)
- [The cost of a commit, and what limits 45 machines](commit-cost.md)
- [Measuring the stages of a write, and where the time goes in the cloud case](stages.md)
- [Where a commit spends its time with 3 ms syncs](commit-tail.md)
- [What the correctness fixes cost](cost-of-fixes.md)
- [Why one machine needs more cores than under 0.1.0](regression.md)
- [Scale on separate machines](scale.md)
- [Workloads other than the standard mix](width.md)
- [The peer benchmark](peers.md)
- [The figures of release 0.1.0](figures-0.1.md)
- [Figures and targets before release 0.3.0](figures-0.3.md)
- [Figures from before release 0.4.0](figures-0.2.md)
- [The failures at scale, at their size](cases-at-full-size.md)
- [The workload generator](workload-generator.md)
- [The aged mix, its backlog, and the balance of containers](aged-mix-and-backlog.md)

## Tests and reviews

- [The simulator](simulation.md)
- [The history checker](history-checker.md)
- [The age test](age-test.md)
- [Custody state that depends only on the fleet](bounded-custody-state.md)
- [Who receives a custody entry](custody-audience.md)
- [The local cluster and fault injection](local-cluster.md)
- [Rare test failures](flaky-tests.md)
- [The fixes of releases 0.2.0 and 0.3.0](fixes-0.2-0.3.md)
- [Limits without a fix](limits-without-a-fix.md)
- [Design review](design-review.md)
- [Safety review](safety-review.md)
- [What one or two lying members can do under rule version 2](protocol-review.md)
- [Library review](library-review.md)
- [Review of the tests that changed after 0.1.0](test-review.md)
- [First use](first-use.md)
- [A check from the manual alone](user-check.md)
- [An independent check of the promises](independent-check.md)
- [An independent check of the changes after 0.1.0](independent-check-0.2.md)
- [An independent check of release 0.4.0](independent-check-0.4.md)
