# The fixes of releases 0.2.0 and 0.3.0

The [changelog](../CHANGELOG.md) has their upgrade steps, and [bugs/](bugs) the causes.

## Release 0.3.0

### Lost data and repair

- A restore from a ledger that has lost request ids runs no logged retry again, and warns if the log has lost its end.
- A lost block in a sealed segment no longer stops `backup create`. A rebuild replaces a damaged archive object from another node.
- A node that [repairs its log](../docs/operate/recovery.md#repairing-a-log) keeps its intact entries until it has a verified copy of the ledger, and does not vote
  until then, so the other nodes must elect a leader without it. It can use an entry whose commit another node missed.
- A node starts although an older or free file of its log returns a read error, and copies the entries from the other nodes.
- A wrong ledger and its copy no longer outvote a node that was down.
- After a reboot, a node no longer takes a damaged last write of its log for an incomplete one.
- A node repairs a log whose file has a damaged first header, or is the oldest and missing. Another node's snapshot with a
  damaged block no longer keeps it from rebuilding its state.
- Two writes that are conditional on one version are no longer both acknowledged after a large request.
- A catch-up or a backup deletes an old segment only after it has verified the replacement.
- A company comes back by itself after a read error on all its nodes, and [rebuilds a lost state](../docs/operate/storage.md#rebuilding-the-state) from its chains.
  `backup writes`, `verify` and `restore` accept a `discarded-N` directory.
- A node repairs a damaged catalog, a lost state manifest, a missing chain directory, and the `history/` of a company that joined from a snapshot.
  Parity restores 16 KiB at any offset of a new state file. A damaged file is no longer reported as a diverged ledger.
- Neither a request with many holder conditions nor a contract's wrong call of `FailOnCorruptState` makes the nodes discard their ledgers.
- Merges no longer fill the disk. After a change of `archive.url`, kept segments are uploaded to the new store.
- A company whose nodes have all restarted catches up before it signs, so rolled-back companies do not decide a slot twice.
- A node with a wrong build of a shared contract pauses at the first differing slot, and neither acknowledges nor shows a differing result.

### Backup, restore and recovery

- A restore from a node's `ledger` or `discarded-N` applies that node's log, and so keeps the writes after its last flush.
- A company whose nodes have all lost the whole `tables/` directory can be restored from their chains and logs.
- A sealed segment with a lost block stops neither a restore from `discarded-N` nor a catch-up. Lost shared blocks come from the other companies.
- A write that is acknowledged after a restore or a start from a snapshot survives the loss of one disk.
- A second restore no longer sends a committed shared request again, and a shared request id of 0.1.0 is never forgotten.
- Under rule version 3, a shared request that followed the backup does not run again when it is retried after a restore. Its lost linked writes get the code `lost_in_restore`.
  That includes a request that was pending at the upgrade.
- `anchor_senders` names the right credential for a shared write that a restored company takes before it has caught up.
- A restore keeps removed nodes revoked and retires the signing keys. The other companies refuse a used generation, or one below it.
  Of two restores with one generation, the one that reaches them second stops.
- A restore also retires the signing keys that the other companies have approved, even if no node has them.
- A generation that a restore of 0.2.0 has used is refused after the upgrade, and so is a lower one that only a few uninformed nodes have accepted.
- The late restore of one node no longer retires the key with which the restored company signs.
- A recovering node answers 503, not 400, for a position of a generation that it has yet to copy.
- `backup create` keeps the backup from which a company can rejoin after an offline recovery has abandoned its entries.
- A stale readiness statement no longer enacts a change that ends the quorum. That includes the statement of a company that was restored
  afterwards, or whose leader lacks its key.
- Details are never encrypted for the replaced key of a non-voting member.
- The status of a removed company no longer advises a start from a snapshot.
- A node that installs a copy of the ledger no longer warns that its background check failed.
- The put of a handoff that was pending in a backup is rejected with `version_mismatch` if its record has changed since the restore.
- A deposed leader no longer exits with a false report that the disks were rolled back.
- The signer of a cancelled recovery plan catches up while the companies that took no part are down.
- An offline recovery refuses a replaced CA, and completes if the company that applies it has a new one.
- An offline recovery works with any number of companies. A company that has signed its plan never accepts the entries that it abandons.
- `backup create` merges the damaged copies of a segment that no node has whole, and an interrupted run leaves such a backup usable.
- A killed `backup create`, `backup restore`, `recovery apply`, `node bootstrap --from-snapshot` or `company rotate-ca activate` can be repeated.
- `backup verify` checks the whole catalog, and no longer hangs with `--audit`. `backup create` reaches members that its `node.toml` does not list.
- Two groups of a company's nodes can no longer each found a ledger. A removed node can be added again.

### Confidentiality and access

- Details no longer reach a company that is no party, such as the receiver of an earlier offer in the request or a former owner of the prefix.
- A replaced encryption key opens no request that arrives after its replacement. This needs f + 1 companies on this release.
- A revoked token or a retired CA also ends idle and unread streams. A removed node is revoked even if the leader's clock is behind.
- `watch`, `reconcile`, the container lists and the console need no `read_status`.

### API and clients

- Across an offline recovery, no read, watch, DCSA cursor or page token gets the entry of another generation at its index. A request that
  references a lost entry during the recovery is `UNAVAILABLE`.
- A watch of the view `ledger` and a DCSA poll by time resume at recent entries while the archive is down.
- A forked Python process no longer gets another process's responses, and Python reads no longer go backwards.
- The Go SDK leaves a node that cannot read the archive, a planned move no longer interrupts the writes in flight, and a graceful stop fails no read.
- A repeated request gets its first results even if it is no longer valid, so the Go SDK no longer runs such a batch twice.
- One invalid transaction no longer fails the others of an automatic batch, in Go or Python.
- An interrupted import continues on another node, and is no longer reported as a refusal.
- `nerova-position` is exact for reads of state and for each page, so a watch after it misses nothing. A page token works only for its own list.
- The put or delete of a handoff can have an `expected_version` (`--put-version`). An increment keeps its record's encoding.
- The REST history of a key with `//` is that key's. Integer flags with leading zeros are decimal. A deeply nested value no longer stops a feed.
- Clients leave a node without a leader also behind a load balancer, follow a replaced token, and receive large pages on slow links.

### Custody, the DCSA feed and the console

- An old report no longer moves a container after a reversal or a round of three companies. A late gate-out no longer replaces a newer gate-in.
  Under rule version 3, that also holds for a recent offer or request, and after a correction of its acceptance.
  Neither an edit, a later move from a slower clock, nor a long run of undated transfers disables this check.
- After a reversal, a time that a correction has replaced no longer rejects the true transfer as `stale_event`.
- The holder cannot accept a request during its open offer, or restore a departure under a hold by editing its moves.
  Under rule version 3, a hold also blocks a new time for an accepted request that is an event of its own.
  Under version 2, the confirmation of such a time is `malformed` if it would restore a departure under an open hold.
- After a reversal, `previous_holder` names the company that delivered the container, and that company reads the holder's movements again.
- No corrected time shifts another company's transfer in `holder --at`, and an annulled claim no longer hides the true custody.
- Under rule version 3, a custody request that is `PENDING` in a backup commits once after the restore. One with an unknown reader is never `PENDING`.
- An offer is shown as expired only once no acceptance can commit. A proposal that can no longer be confirmed is `expired`.
- A handoff that is sent during an outage is rejected if the outage outlasts its `deadline`.
- The DCSA feed retracts annulled events, the movements of a reversed custody, and events whose type was corrected, in a history of any length.
- A correction that a transfer overtakes no longer commits with details that the other party cannot read.
- Under rule version 3, the contract rejects [a provably repeated live report](../docs/use/custody.md#event-times), and details that would miss a reader as `readers_changed`. It accepts a late
  movement behind any transfer of its request and a discharge from version 1 under a hold, and deletes expired proposals.
- Rule version 3 also fixes [further custody cases](custody-rules.md#outcomes-of-rule-version-2), such as a missed transfer behind two later ones, and
  [the limits of governance](../docs/operate/governance.md#limits).
- `correct-time` also corrects the moves that follow the last approval in its slot, in `holder --at`, histories and the DCSA feed. Under rule version 3, the contract does too.
- Under rule version 3, offers and proposed corrections from a false shared time no longer [outlive their lifetime](../docs/operate/governance.md#correct-the-shared-time) after `correct-time`.
- An offer, a request or a proposal that another entry has ended keeps its `changed_by` after a later `correct-time` or upgrade.
- Under rule version 3, a container's registrant can register it again after an annulment has freed it from a removed holder.
- The Go and Python verifiers refuse the same altered receipts. A node refuses a history receipt while the shared time is ahead of its clock.
- The receipt of a private entry no longer fails with 503 while the batch with its anchor is being ordered.
- The console no longer shows a stale or wrong state, label or list.

### Import

- A second table in a CSV file no longer publishes a private column if it has [a recognizable header](../docs/use/import.md#csv), and rows above the header are `INVALID` instead of dropped.
- A file that has lost its seconds, or is imported with another `--timezone`, moves nothing twice. Nor does a row that is
  [recognized as an edited copy](../docs/use/import.md#repeated-and-changed-rows).
- The EDIFACT changes and cancellations of one move apply in the order of their issue times, and a test interchange is never committed.
- A cancellation or a change is no longer lost while an earlier step of its move is pending, and a superseded report leaves the waiting list.
- Importing a file again applies all its changes that an outage has stopped, and the values of a reissued original.
- An EDIFACT reissue drops the cancelled report's values, and no longer repeats a move whose time was changed. A late change back applies.
- EDIFACT messages of one minute keep their order in the file. A repeated message undoes no later change and no manual remark.
- An EDIFACT change and cancellation are `ambiguous_row`, not `SKIPPED`, if they match a later reissue while the first move stands.
- An EDIFACT change that names a replacement of its own minute no longer waits and then overwrites a later change.
- A repeated EDIFACT file no longer restores a cancelled move through its original, or retracts a reissue. A change that matches two moves waits with that cause.
- Later changes no longer wait for a pending correction that the ledger has rejected, or that a failed import never sent.
- After a restore, importing a file again no longer repeats its rows without a time.
- A footer such as `Container,2` no longer refuses a CSV file.
- Concurrent imports send a correction once, keep each other's waiting reports, and reject no row that the other has just recorded.
- A carrier's copy of a gate-in takes no custody under another `--timezone`, and a repeated `--retry-rejected` keeps a restored move's changes.
- A discharge waits for the previous load, and a second arrival no longer replaces the open request of the first.
- `nerova reconcile` reports `unreadable_details` instead of taking encrypted fields for equal ones.

### Crashes and stalled writes

- In an outage, a holder condition no longer waits for an uncertified change of its container. After a few seconds it runs before that change.
- A custom contract of 0.1.0 can keep the name `commitment`. Do not rename it, as 0.2.0 required. If it is shared, it runs only under rule version 1, so pass
  `--contracts commitment=0` to `upgrade-rules`. If callers choose the bytes of its rows, first delete the keys that start with `s`, `t` or `c`.
  Rule version 3 discards its rows that prevent history receipts or snapshots.
- Malformed rows that such a contract has left no longer stop nodes or fail history receipts, even if 0.2.0 upgraded the rules.
- A node with a wrong build of a contract stores no false results, however far it is behind its company. Restart it with the right build.
- Increments no longer stop a company by their cost. In an archive outage, or with a damaged segment, a node no longer exits, but copies the entries
  that it needs from another node. It waits if none has them.
- A private request of many increments or conditional writes is accepted up to 16 MiB of Protobuf.
- Imports, histories, receipts, pages, headers and large or invalid requests no longer exhaust a node's memory. Concurrent readers of a long
  history no longer all fail, and a page of binary records waits for memory. Imports that wait for memory no longer delay private writes.
- A contract's outcome of 64 MiB is rejected with `malformed`, and a panic in `GetCost` no longer ends the node.
- Other companies' large requests and blocks no longer make a node refuse an ordinary load of private writes.
- A hung archive directory times out.
- Cancelled calls no longer block or close their connection. Neither they nor failed streams keep memory beyond the node's budget.
  A node refuses shared writes while over 2,048 [cancelled ones](../docs/reference/api.md#limits) are pending.
- Reads that wait for other companies no longer take the slots of private reads.
- Governance overtakes the waiting writes that exceed the company's quota, except for those that are already in its log.
- A large request commits on slow links inside a company, and no longer deposes the leader at each attempt.
  A preferred node whose links were too slow waits a minute before it leads again.
- With `paxos`, a new leader no longer steps down while it sends large uncommitted entries on slow links.
- A new leader no longer repeats a state claim.
- A removed company learns its removal and the outcomes of its requests.
- On overloaded links no company falls ever further behind. Shared writes resume once slow clocks are corrected.
- A rule version or a contract that a node lacks pauses only its shared writes, and only until it is upgraded.
- A node that is started right after a kill waits for the killed process and its ports. `node transfer-leadership` outlasts a stalled follower.

## Release 0.2.0

### Data safety and repair

- Damage on several nodes at once is [repaired block by block](../docs/operate/storage.md#repair), and no ledger is deleted before its replacement is complete.
- `nerova audit` waits up to 30 s for a node that is busy or is repairing a block.
- An unmounted archive volume no longer loses segments. A lifecycle rule no longer stops archiving, and an archive outage or a hung node no
  longer blocks a catch-up or a backup.
- Nodes with another consortium, generation or company secret refuse each other. A second process with a node's name stops.
- Restoring a backup on one node no longer erases the other nodes' writes, and a node refuses the log of another consortium.
- A disk from the time when a company had one node no longer forks the company.
- Damaged log entries are copied from other nodes, even if every node has some.
- A company whose disks were all rolled back stops when it sees its own later batches, and says how to restore it.

### Wrong or failed API answers

- In the SDK, an `append` to a value no longer overwrites other results, and an asynchronous read no longer keeps its request.
  A corrected clock and a late DNS record no longer fail writes.
- All pages of a list show one position, and no record version is given out twice after a restore.
- A watch honours `nerova-minimum-position`, and ends on a node that is cut off. Invalid UTF-8 no longer makes a page unreadable.
- `request get` calls a repetition safe only if it is. `node add` and `node remove` outlast a failure of the leader.
- A request id or a leader with a wrong clock no longer makes the company refuse later UUIDv7 ids.

### Custody rules and views

- The console keeps an open container current, marks the right entry as released, corrected or expired, and shows every failed
  node and company. A remark can no longer look like recorded fields.
- An old report no longer moves a container again, and a late one no longer replaces a newer movement.
- A former holder can report a late movement, such as a gate-in that arrives after its load.
- Other companies' corrections no longer cause empty pages in a company's own list.
- Every view shows an agreed correction, and only an entry's parties can make one. An acceptance keeps the offer's outside party, and a
  reversal restores the earlier one. A false registration can be annulled after handoffs.
- Another company's remarks no longer push entries out of a history or a receipt, and its holds no longer make operations slower.
- A page of containers or of a history ends at 2 MiB.

### Stalled writes

- A governance change that would end the quorum now waits, and can be cancelled. An old member file cannot reinstate a replaced key.
- Governance no longer waits for a company's quota debt.
- Nodes ignore a sudden forward step of the clock, and governance can [correct the shared time](../docs/operate/governance.md#correct-the-shared-time).
- Clients can no longer exhaust a node's [memory](../docs/reference/api.md#limits) or file descriptors, and stalled shared writes no longer block private ones.
- A restored copy of a company no longer takes over its links, and a company recovers after [all its addresses change](../docs/operate/network.md).
- A slow disk no longer prevents an election, and overload no longer makes leaders resign in turn.
- Shared writes no longer stop on [lossy or slow links](../docs/internals/global-ordering.md), or when one company sends messages that are costly to process.
- A bulk load takes only spare capacity, and two failed proposers in a row are replaced in under a second on a local network.
- Other companies' shared transactions no longer delay private writes: they run in a [separate lane](../docs/internals/architecture.md#the-two-lanes).
- A contract's panic is a rejection. After a shared contract hangs, ends the process or differs between companies,
  [private writes go on](../docs/internals/extending.md#when-a-contract-fails), and the status names the contract.

### Operation and growth

- New keys and request ids no longer slow down as the ledger grows. Records are read faster, and an archived one takes one request.
- With an archive, a new node copies only recent segments. Segments are uploaded as soon as they are sealed.
- `/readyz` fails while the tokens file is missing or a private contract hangs.
- `node bootstrap` works on a read-only configuration directory, and SIGHUP no longer kills a node.
