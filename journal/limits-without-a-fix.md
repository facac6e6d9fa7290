# Limits without a fix

An independent model argued that these limits cannot be fixed. A second model checked each argument against the code, the requirements and
the manual. Unless a test is named, that check was by reading. A named test asserts the desired behaviour, and is expected to fail.
The [known issues](../docs/known-issues.md) list every open bug; the files in [bugs](bugs) give the reasons for those that are not here.

## Open, and no fix exists

**With `fastbft`, a view change can select a block that is dated before an answered poll** (`TestViewChangeSelectsNoBlockThatIsDatedBeforeAnAnsweredPoll`,
`TestProposerThatWithholdsItsFloorCannotCompleteAnOldBlockAfterAPoll`). A poll must be answered while f voters are down. If they are only cut off, they lack the [time floor](bugs/bug-proposer-dates-block-before-answered-poll.md)
and vote for a dishonest proposer's old block. Those claims are then the same as in a run in which the block was decided, and a voter that refused the selection for its floor would let one liar stop the view change for good.
`pbft` selects only a block with n - f votes. The poll would have to wait for every voter, or [write an entry](reads-that-write.md).

**An overtaken operation reaches the readers for which it was prepared** (`TestOvertakenOperationReachesNoUnnamedCompany`). Those are a movement's giver,
the other party of a transfer, and the readers of a corrected event. A company broadcasts a movement, and fails for good. In one run it commits, and the giver must read it. In
another a hold is ordered first, and the giver must not. The sender has sent the same bytes in both, so either the giver can decrypt them in both, or it needs a third company's secret.
That would be threshold decryption by the voters, under which f + 1 of them could read every competitor's details; only the readers may have a key.
We built the remaining option, in the commit "Try disclosing every unnamed reader's key after the commit": the payload lists those readers, and the contract queues a disclosure for each.
It ended the leak, except for the default correction of a public event. Then 32 clients sent movements for 3 s, and their company was killed and removed. In each of three runs, 32 of about
900 acknowledged movements stayed `UNDECRYPTABLE` for the giver, against none without the change. The chain grew twice as fast, and the prefix owner lost those movements too,
because the giver could no longer send their keys (`TestOtherReadersSendThePendingDisclosuresOfARemovedCompany`). Losing committed details is worse, so we undid it.
A [blocked operation](bugs/bug-blocked-operation-reaches-unnamed-readers.md) no longer reaches them.

We looked again once [a removal waited for disclosures](bugs/bug-removed-sender-never-discloses.md#an-entry-that-only-its-sender-reads). That does not help, because the counterexample needs no removal.
A terminal broadcasts a handoff with its seals, and its site is lost before it sends anything else. The handoff commits in one run, and a hold overtakes it in the other. If the key follows by a disclosure,
the receiver holds a container in the first run whose seals it can never read, and waiting only tells the voters so. Three variants fail too:

- Acknowledging only after the disclosure hides that from the sender's client, but not from the receiver. It also doubles the latency and the entries of every ordinary handoff, whose receiver is such a reader.
- Reserving the container first, so that no hold can overtake, is a second round too, and lets a holder keep customs out.
- Sending the key at once only if the node expects a commit is what the node does. The overtaking entry is the one that it cannot know.

**A copy keeps a summary of 0.4.0 until rule version 5** (`TestFeedReplacesASummaryThatAnEarlierReleaseGave`). In one run a reader has the cursor `shared:N` from a
node of 0.4.0, and a wrong summary. In another it has that position from an upgraded node's list, as the manual tells it to start, and a right one. The call and the ledger are equal, and the
second reader must get no change that no entry has made. Only an entry can therefore repeat the summaries, and the start of rule version 5 is the first that no node of 0.4.0 serves.

**A rebooted bare majority waits** (`TestRebootedBareMajorityElectsALeader`). This breaks the promise that a company with a
majority keeps committing. Take five nodes, of which 1 and 2 are down. In one run, 3, 4 and 5 have merely rebooted. In another, 1, 2 and 3
acknowledged a write, and 3 was then restored from an earlier copy. The three disks hold the same bytes in both runs, so any rule that commits
in the first loses a write in the second. We chose to wait for a fourth node or an operator.

**With one sync, a torn write makes four of five nodes wait** (`TestFourOfFiveSingleSyncNodesElectALeaderAfterATornWrite`). The node with that write cannot tell whether it
had acknowledged it, so it [does not count](one-sync.md) in the election, and the other three are a rebooted bare majority. The default of two syncs has no such wait.

**Two old disks can elect a leader that lacks a write** (`TestTwoOldDisksCannotElect`). By the same argument, tolerating k old disks
after a reboot takes a majority plus k nodes. For two, that is all five, so one dead machine would stop the restart after every power
loss, and a company of three could never restart. The limit would only move to three old disks.

**A machine that is restored with its memory passes as current** (`TestDiskRestoredWithItsSyncCounterCannotElect`). It holds no trace of
the restore, and its process need not even restart. Only a node that remembers its later acknowledgement can tell. To be safe without
that node, every election would need a majority plus one, and a company of three would survive no failure.

**A handoff commits after its deadline if an outage interrupts the votes** (`TestHandoffWithADeadlineIsDatedAfterAnOutageThatInterruptsItsVotes`).
A quorum has executed the block in time and signed its outcomes, and those signatures are then lost. In another run one company receives them,
acknowledges the handoff, and falls silent. The others see the same in both runs, so they cannot reject it in the first. A confirmation in a second block
would have the same problem. The entry's time, which is what the deadline limits, precedes the deadline in both.

**A history receipt claims a false time if the shared time and the issuing node's clock are both ahead**
(`TestHistoryReceiptIsRefusedWhileTheSharedTimeAndTheNodeClockAreAhead`). The node's inputs and the receipt's bytes equal those of the later,
true time, so neither the node nor a later verifier can tell.

**The only current ledger answers even if it is wrong** (`TestOnlyCurrentLedgerAnswersNoClientIfItIsWrong`). One node of three is down, and one
has lost its ledger. The third has replayed its log with the right build of a contract in one run, and with a wrong one in another. No running
node holds a second result, and the promise that a majority keeps committing obliges the first run to answer. Its copy
[no longer outvotes](bugs/bug-copied-ledger-outvotes-a-correct-one.md) the node that returns, unless that one is so far behind that it must copy too.

**A restore by 0.3.0 is not recognized without its key** (`TestApprovedRestoreOfAnEarlierReleaseIsRecognizedWithoutItsKey`). That restore drew no id, and
only listed the keys that it knew. In one run the operators then rotated the key, and its file is gone. In another, the lost generation had rotated it after
the backup, and the restored company has not yet reached all that this generation acknowledged. Both ledgers show an epoch with an unlisted key, so serving in the
first gives stale reads in the second. Asking the followers helps only if one has the key, and the company cannot sign until its leader has it either.

**A write that is erased with both copies of its end marker goes unnoticed** (`TestWriteThatIsErasedWithBothCopiesOfItsEndMarkerIsDetected`). We
[added the second copy](bugs/bug-damaged-write-after-seal-discarded.md). Without both, no trace of the write remains, and the disk equals one that has lost two
blocks of an older marker and nothing else. A third copy would only move the limit.

**Two clocks cannot date the removal of an unheard node** (`TestRemovalOfAnUnheardNodeIsNotDatedByAWrongLeaderAmongTwoClocks`). A slow leader and a fast
follower send the same reports, and the node's certificate is unknown, so each choice is wrong in one run. We built a refusal, and
[undid it](bugs/bug-removal-dated-by-one-of-two-clocks.md).

**A log repair waits for the third node** (`TestLogRepairObtainsALedgerCopyIfTheElectionNeedsItsVote`). One node of three is down, and one cannot
read an entry that the last has trimmed. That last ledger is right in one run, and was replayed with a wrong build in another. The running nodes see the
same in both, so a company that commits in the first answers wrongly in the second, which `TestLogRepairCopiesNoLedgerBeforeAComparison` forbids.
We built it three times. Trimming first [lost writes](bugs/bug-log-repair-trims-the-last-intact-entries.md), an uncompared copy
[spread a wrong ledger](bugs/bug-log-repair-spreads-a-diverged-ledger.md), and a marked one [let it answer](bugs/bug-log-repair-lets-a-wrong-ledger-answer.md).
The wait [after a reboot with all three nodes up](bugs/bug-log-repair-needs-a-vouch-after-a-reboot.md) is fixed.

**A restore loses the private writes that followed the backup** (`TestRestoreKeepsAWriteThatWasNotUploadedYet`). No other company
may hold them, so no copy exists. Durability is promised only while a majority survives. Acknowledging a write only after its upload would make that
copy, but then no write could be acknowledged while the archive is down, or without one, which is promised too.

**A restore loses a final refusal that followed the backup** (`TestRefusalThatReplacedNoDeferredRequestSurvivesARestore`). A company must answer a private request
while the others are down, so its refusal then exists only on its site. After the loss of that site, every remaining byte is the same as if the request had never been
sent, and then it must run. We [tried a shared entry for each refusal](bugs/bug-restore-loses-final-refusal.md), and undid it.

**An archive that is rolled back as a whole restores without an error** (`TestRestoreNoticesThatTheWholeArchiveWasRolledBack`). An
[end marker](bugs/bug-restore-misses-lost-newest-object.md) shows the loss of the newest object. Without both, the archive has the bytes that it had a second
earlier, and a restore after a site failure at that moment must succeed. Further markers only raise the number of objects that must be lost. 0.4.0 stored none.

**A fast clock that the archive shares leaves times ambiguous** (`TestTimeAfterASharedFastClockIsRestored`). In one run, the clock was ten days ahead for a moment. In another, the company
was idle for ten days, wrote, and has had a clock that is ten days slow since. The nodes, the store and the restoring machine read the same times in both. A time after the step
includes the later writes in the first run, and precedes them in the second. We [let the later times decide](bugs/bug-shared-slow-clock-misdates-earlier-writes.md), which restored wrong ledgers.

**A leader that starts under such a clock expires backups early** (`TestRestartsUnderASharedFastClockExpireNothingWithinTheRetention`). A [running node sees the step](bugs/bug-steps-of-a-shared-clock.md).
One that starts afterwards has the same disk, archive and clock as after a long shutdown, when those backups have expired. Counting only its own uptime would never expire
anything in a company whose nodes restart more often than the retention. It counts the time since the second newest base backup as two intervals at most.

**The status shows damage only after a read** (`TestStatusShowsACorruptObjectBeforeItIsRead`). A store announces no corruption, so until the leader reads the
object, it has received the same bytes as from an intact archive. We made it [read all objects in turn](bugs/bug-status-healthy-with-corrupt-object.md). A higher rate
shortens the wait, at the price of the downloads, and cannot end it.

**An abandoned restore with a higher generation never expires** (`TestAbandonedRestoreWithAHigherGenerationExpires`). In one run the operators abandoned the restore. In
another it is the company, has acknowledged private writes and is down, and the old site runs by mistake. `TestSiteFromBeforeARestoreNeverExpiresIt` makes the same calls as this
test, and needs the opposite result. The shared chain does not tell either, because an unapproved restore leaves no entry. We keep what may be the only copy. It does not grow, and the next restore expires it.

**An archive of 0.4.0 has one copy of a shared file of request ids** (`TestArchiveWithoutAJournalSurvivesAMissingFileOfRequestIDs`). We made the restore
[use the file's parity](bugs/bug-corrupt-state-file-without-duplicate.md), and [compute what the chains determine](bugs/bug-missing-state-file-breaks-the-archive.md). If the object is missing, its request ids and final refusals are nowhere else: the chains
hold neither, and the log starts after the first base backup, which has that file too. The log holds retries, so a replay without the ids could run a request twice.

**A bare position of 0.3.0 passes after a rollback** (`TestBarePositionIsRefusedAfterARollbackToAnEarlierRelease`). In one run, 0.3.0 gave out `carrier1:100`, and the
disks went back to 50 entries before the upgrade. In another, the company upgraded at 50, and a user typed `carrier1:100`, which the manual of 0.4.0 defines as that index.
The disks and the call are equal, so refusing the first breaks every program that uses the documented form. `carrier1.G:100`, which nodes give out, is safe.

**A lost record version can pass under a clock that was set back** (`TestLostVersionIsRejectedAfterTheClockWasSetBack`). With the same disk and the same time, two
histories differ only in their random bits. Versions are integers below 2^53, so some draws overlap. More bits would only make that rarer, and would put a lost history's
versions ahead of the clock. Versions would then repeat under a right clock too, which [they now never do](lineages.md#numbers).

**The last common position of a lost generation is only a bound** (`TestRefusalOfALostGenerationNamesAPositionThatItsHistoryHad`). The lost generation may have begun at any
entry of the restored ledger. The ledger and the refused position are the same in each case, because 63 bits cannot hold an ancestry. The only position that is common in
all of them is the chain's start, and naming it would make every client discard its copy after each rollback. The message says "or earlier", which is true.

**A shared position of a lost recovery with a higher id times out** (`TestSharedPositionThatWasLostUnderAClockAheadIsRefused`). In another run, that id is of a later
recovery, of which the company has yet to hear, and the read must succeed once it has. The configuration and the position are equal in both. Only a new block of the present epoch tells them
apart, so each such read would have to write to every company's ledger, for any holder of a read token. The timeout gives no wrong answer.

**`GetRequest` cannot report a pending request's refusal under apply rules 5** (`TestGetRequestReturnsTheRefusalOfAPendingRequestUnderApplyRules5`). The call has no digest, so
its `INVALID_ARGUMENT` is true only if no other contents can commit under the id; otherwise [a request runs twice](bugs/bug-get-request-reports-refusal-of-other-contents.md).
Nodes of 0.4.0 admit other contents unless the id has an outcome or is deferred, and upgraded ones must apply the log as they do. A placeholder with either
state would make those nodes report a result, or `PENDING` for good, for a refused request.

**The signer of a cancelled plan waits for the other participants** (`TestSignerOfACancelledPlanCatchesUpWhileAnotherRecoveringVoterIsDown`).
Among four companies, S has signed a plan with the participants A and C. C is down, and A and B show S a certified ordinary end of the epoch.
In one run the operators cancelled the plan. In another, C lost that end with its data, signed and applied the plan, and A signed too and
lies. S receives the same bytes in both, and following A and B in the second forks the chain. That shared writes always resume conflicts
here with one order despite f liars, and we keep the order. With nine companies and f = 2, any quorum ends the freeze.
We ran a threshold of 2f instead of 2f + 1. It passed this test, and a signer then accepted certified entries after its signature on the word of
one participant (`TestFrozenCompanyAcceptsNoCertifiedSlotEvenAfterARestart`). Release 0.2.0 catches up only because it accepts them from anyone.
A statement of C that others relay would not help, since C made the same one in the second run before it lost its data.

**A rolled-back quorum reuses positions while the others are down** (`TestRolledBackQuorumReusesNoPositionWhileTheOtherCompanyIsDown`).
In one run, three of four companies lose power just after a snapshot of their disks. In another they commit more, and are then reverted to
that snapshot. The fourth is down in both, so disks and messages are equal. The promises that a company restarts unaided and that f companies
may be down oblige the first run to commit, so the second does. The same holds for the private chain of one company. Unique positions
would need a counter that no snapshot includes, or a wait for all n companies after each power loss.

**A rollback that loses no batch goes unnoticed** (`TestCompanyWhoseDisksAreAllRolledBackElectsNoLeader`). The disks hold the same bytes as after a
reboot at that moment, and no other company has seen a later anchor. In one run the company loses power, and in another it first acknowledges a private
write and is then reverted. Every node reads and receives the same in both, and the first must restart unaided. Only a witness outside the disks could
tell, and a private write that waits for another company or an archive would break the promise that private writes depend on neither.

**A CSV row whose time is edited past the container's return moves it again** (`TestOnlyAnIDTellsAnEditedTimeFromTheNextVoyage`).
A carrier imports a handoff of 2 July, and the container returns on 5 July. A row for 6 July is the next voyage in one run, and an edit in
another. Without a seal or a numbered cell, the ledger and the file hold the same bytes in both. We tried rejecting every handoff that differs
from a recent one only in its time. That passed this test, and rejected the true next voyages in `TestRepeatedImportsMoveNothingTwice`.
Every shuttle would need a new `--batch` for each file, which turns the check off again.

The next two limits, and that of issue times without a zone, [have since been fixed](import-copies.md) by asking for a declaration.

**A carrier's copy that matches no entry is recorded again** (`TestCopyThatMatchesNoEntryIsNoSecondEvent`). A carrier imports a gate-in that the ledger lacks. In one run it is from
a depot that is no member, and must commit. In another a member terminal imports it a minute later. The carrier's ledger and file are equal, since nothing maps a sender to a member.
An undated row likewise equals the carrier's own next gate-in. We held a message that follows another copy from its terminal, and one beside
a transfer of its type, and [undid both](bugs/bug-import-late-copy-amends-the-terminals-report.md), because true moves then waited for good.

**An outdated copy sends replaced values** (`TestOutdatedCopySendsNoReplacedValue`). An offer has 10:03, and the carrier's message 10:00. In one run the terminal has since corrected
that message, and in another the message corrects the offer. No entry has an issue time, so the carrier reads the same in both. We held such copies in four ways, and
[undid each](bugs/bug-import-late-copy-amends-the-terminals-report.md): ordinary loads waited at both companies, a replaced value stayed for good, or a later row overtook the held one.

**A forged import record with its entry's time redirects an amendment** (`TestForgedRecordWithTheTimeOfItsEntryRedirectsNoAmendment`). The record says that document G2 is the
gate-out of 2 July. In one run 0.3.0 has imported that, and in another a token has written the same bytes, and no shared entry has a document number. We tried requiring the entry's time
in a row that a later release has stored. That passed this test, but held true amendments and id rows of converted moves, in `TestConversionOfRecordsThatExceedOneTransaction`
and `TestUnknownKeysAndOrdersDecideNothing`, so we undid it. An entry without a time has nothing to compare.

**Issue times without a zone hide the repeated hour** (`TestChangesOfTheRepeatedHourAreNotMisorderedWithoutAZone`). Two changes are issued at 02:50 and 02:10, and their event times have one offset.
The sender's clocks go back between them in one run. In another its zone has no such hour, and the second file is merely late. The files are equal, and only `--timezone` tells the runs apart.

**A second cancellation can equal the first** (`TestSecondCancellationWithTheBytesOfTheFirstRuns`). After a reissue in the same minute, its bytes are those
of a repeated file, so no rule is right for both. 0.2.0 runs it, and therefore also a repetition. We skip it. Of 20,512 histories of up to five messages
in order, with and without equal issue times, 0.2.0 ends right in 45 in which we do not. 44 have two equal messages, and one goes on after a rejection.

**A correction is held after a restore that lost its arrival** (`TestCorrectionCommitsAfterARestoreThatLostItsArrival`). The lost period has an arrival and
a row with seal 1, which is then repeated, and a row with seal 2 follows. In one run that row is new. In another it is older, and was rejected before the
arrival, which left no shared entry. The restored ledger and the files are equal in both. We let the row commit. That passed this test, and the old row
then replaced the new one's seal in `TestRepeatedFilesChangeNoEntryOfTheLostPeriod`, so we undid it. The row is held with its cause, and a revision column orders it.

**A repeated row that was never sent runs until its successor is repeated** (`TestRepeatedChangeThatWasNeverSentWritesNoEntry`). A gate-out waits, and meanwhile
its seal is changed from 1 to 2 and back, so its only entry has seal 1. After a restore, the original and the first change are repeated. In another run the lost period had only
the original, and that change is new. The ledger and the files are equal, and the second run must commit. A cancellation and its reissue can hide each other likewise.
We [hold every row that an entry shows to be possibly old](bugs/bug-import-repeated-files-send-old-operations.md). Holding all rows after a restore would only move the fault to new ones.

**A damaged log and a damaged ledger can need a third node** (`TestDamagedLogAndDamagedLedgerRepairEachOtherWithoutAThirdNode`). We made the
node [keep its truncated blocks](bugs/bug-lost-blocks-stop-repairs-and-backups.md), which ends this case if the block had reached its file. Up to
1 MiB of blocks waits in memory, and then exists only as log entries after the damaged one. To apply those, the node would need the state
at that entry, but the other node has only a later state, and its chain holds no request ids. Neither node deletes anything while it waits.

**Without an index, only tree nodes tie a block to the chain** (`TestSegmentWithoutAnIndexIsReadableBeforeALostBlockThatEndsATreeNode`, `TestMergeTakesNoDivergedBlockBelowALostTreeNode`,
`TestSingleBlockBetweenALostHeaderAndAnotherDamagedBlockIsReadable`). If the block that stores the node above it is lost too, a block of this ledger, one of a diverged ledger, and a frame
within a value pass the same checks. We accept such a block if a later node of its file matches and its position is proved. [Refusing all of them](bugs/bug-second-loss-stops-repairs.md) lost blocks after a mere truncation.

**An increment needs the old value even after a put of its request** (`TestIncrementAfterAPutOfItsRequestNeedsNoLostValue`). If apply rejected that put, it would wait on every node for
the lost value. Proving at admission that no rule can reject the put was not attempted, because an error there would stop the company.

**With a node of 0.4.0, a lost block still stops copies and the history index** (`TestActiveSegmentCanBeSealedUnderEachApplyRules`). That release stops at the
[seal record, and would ignore a gap](bugs/bug-lost-block-stops-archive-index-and-restore.md) in an index that it copies. Both wait for apply rules 6.

**A company that has lost every manifest needs a backup** (`TestCompanyRecoversAfterEveryNodeHasLostAllThreeManifests`). We added a
[third file in another directory](bugs/bug-lost-state-directory-prevents-a-restore.md), which moves this limit and cannot remove it. Only the
manifest holds the agent's votes and the unordered batches from before the log's trim point. Two runs that differ in a vote leave the same
chains, so a company that resumed could contradict itself. A restore drops the votes anyway, and could in principle derive the rest from the
chains. That was not built; `backup writes` lists their entries.

**A private id that was lost before any journal had it cannot be recognized** (`TestRestoreWithoutAJournalKeepsAWriteThatEqualsALostOne`,
`TestLostIDThatIsDatedFarAheadIsRefusedAfterAWindow`, `TestLostIDsThatNoJournalHasRefuseNoNewWrite`). Under apply rules 5, the lost file was its only copy, and the metadata has only
the first and the last future date. Two runs that differ in that id leave the same bytes, so the same request is a retry in one and new in the other. Nodes of 0.4.0 must apply the
log alike, so the [journal](request-journal.md) cannot start earlier. That proves the limit for the disks of 0.4.0. An upgraded node could store more on its own disk meanwhile.
We built that as a list of the skipped retries in its log. It cannot cover an entry that was acknowledged before that node had applied it, so the restore still dropped the last writes, and we removed it.
A second copy of each id table outside `tables/` would cover those. It was not built: it doubles those writes, and only until the last node is upgraded.
The restore [rules out more retries](bugs/bug-restore-stops-at-a-write-of-a-known-id.md) instead.

**A fresh id can be refused after clocks were ahead for long** (`TestFreshIDIsAcceptedAfterClocksWereAheadForManyWindows`). While all clocks
are ahead, a node cannot tell that from the true time, so it must forget ids at the usual rate or grow without a bound. After the correction,
a fresh id has the date of forgotten ones. It may be the retry of one, and the node has the same bytes in both cases, so it must refuse both
or run a request twice. Keeping ids for longer only raises the 16 windows. Undated ids work meanwhile, and the refusals end when the clocks
pass the last forgotten date. The [journal](request-journal.md) keeps the forgotten ids, but without an index, and in segments that may be archived. Each
such write would have to wait for a scan of those windows on every node, and any client could cause one with an old id.

**Companies that missed a recovery exchange its abandoned entries** (`TestCompaniesThatMissedARecoveryExchangeNoAbandonedEntries`).
Those entries have valid certificates, so only a participant can tell. We built a rule that fetches nothing before 2f other members have
been heard. It fixed this test, but a company that had been down while three of seven left then never caught up
(`TestCompanyCatchesUpAfterMostOfItsEpochHasLeft`), so we undid it. A silent member may have left or may have recovered, and the abandoned
entries can say that it has left. Catching up across epochs conflicts here with never showing an abandoned entry. No position is reused.

**Consecutive liars cost a timeout each** (`TestFourResponsiveLiarsInARowPauseDistantVotersForUnderTwoSeconds`). Until its timeout, a proposer that has sent every message so far
looks like an honest one whose next is late, and the [order of the turns](proposer-order.md) is public. No rule version changes that; a common coin would need threshold keys.
We built a check that passes over a successor which has not joined the complaint. It cut this test's pause from 4.5 to 1.8 s, but a liar need only send that complaint, and an honest company
with a slow log would lose its turn. We undid it.

**Overloaded voters replace an honest proposer** (`TestOverloadedVotersKeepAnHonestProposer`). An agent that gets no processor for a second sends what a paused one sends.
The timeouts follow a quorum's delays, so an equal overload replaces nobody: in virtual time, a proposer that executed ten times as slowly as the others kept its turn. Allowing for the proposer's own
delay would let a dishonest one claim it.

**A flooding participant looks like a new one** (`TestFloodersThatReadEachEntryOnceDoNotSlowACatchUp`). Both read each entry once, so any order among them starves an honest one as readily.
Repeated fetches, and those that keep up with the chain, [have their own shares](relaying-for-participants.md).

## Open, with a fix that was not made

**A voter on slow inbound links falls behind** (`TestVoterOnSlowInboundLinksKeepsUp`). The [case of 31 voters](weak-members.md) now keeps up, with a p99 of 450 ms. Among four, the 120 slots a second put
65 kB/s of votes, signatures and acknowledgements on each link, batches take the rest, and the entries that it fetches have the lowest class. We made the senders shed those messages
for a member that is over a window behind while its link has a backlog. With seven voters on 40 kB/s it then applied about a third of the slots instead of almost none, but the lag still grew: its first
requests follow the rate of its outbound link, and each goes to one source. With four voters the senders saw no backlog, and nothing changed. We undid it. A fix needs the receiver to report its
inbound rate, and a way back to voting.

| Limit | The fix, and its cost |
|---|---|
| A restore fails if no base backup has its file of shared blocks that awaited their execution (`TestArchiveSurvivesTheLossOfBlocksThatAwaitedTheirExecution`). | We made the restore [compute the other files](bugs/bug-missing-state-file-breaks-the-archive.md). These blocks are in no chain of the company yet. It would have to fetch them from other companies after the replay, as the restore of a discarded ledger does. That was not built. |
| A running company repairs no lost block from its continuous backup (`TestRunningCompanyRepairsALostBlockFromItsContinuousBackup`). | No write is lost: pruning keeps the base backup and the log that rebuild the segment, and a restore uses them. A node would have to replay them in a second ledger beside its own, which is a new kind of repair. That was not built. |
| Each registration takes about 53 bytes of every node's memory for good (`TestFlushedRowsTakeNoMemory`). | No fix was attempted. The [row table](row-table.md) is resident by design, because lookups in the disk store took two thirds of the execution time at 12 million containers. Its files are incremental, and its index is not stored, so eviction needs a new file format. `registration_limit` bounds each company, by default at 10 million rows or about 530 MB. |
| An approval waits for logged batches that a connected company does not acknowledge (`TestApprovalOvertakesABatchThatAConnectedVoterDoesNotAcknowledge`), and for the backlog of an outage (`TestApprovalOvertakesTheBacklogOfAnOutage`). | Governance needs [its own sequence of batches](bugs/bug-governance-waits-for-quota.md), which changes the rules and every reader of batch numbers. That was not built. |
| A leader with connected but useless links keeps leading (`TestLinkEndsSoonIfOnlyItsSmallPacketsArrive`). | An independent model dropped packets above 1,420 bytes, and the links ended after 30 s; above 4,000 bytes, handshakes pass and the leader stays. A shorter timeout for one silent connection would end sessions on lossy links, and would not help in the second case. The nodes would have to compare the delivery rates of their links, which only the leader's carry. That was not built. |
| A restore across a skip needs another company (`TestRestoreAcrossASkipNeedsNoOtherCompany`). | The log has only the skip's record, and the restore gets the entries only from other companies. The refusal to sign a recovery is right, because the company lacks entries that it has acknowledged. The fix is to restore them from the archive, or to take a base backup after each skip, which only shortens the exposure. Neither was built. |
| Two hostile companies raise the others' private p99 up to sixteenfold. | Private writes go on, but the lanes share processors and a disk, and the target of 20% is missed. It takes speed work. Blocks no longer fill the entries in flight, but they share the log with private writes (`TestLargeBlocksOfTwoCompaniesRaiseThePrivateLatencyByAtMostAFifth`). Storing batches elsewhere changes a stored format. |

## Open only under rule versions 1 to 3

Rule version 4 has none of these for its own entries. The arguments say why the [frozen versions](../test/knownbug/README.md) keep them.

**With `fastbft` among four companies, a block from the future stalls the other three while one is down**
(`TestThreeOfFourFastBFTMembersResumeAfterAClockIsCorrected`). One claim of such a block is either a lie or the only trace of a decision.
Dropping it can fork the order, and accepting it lets one liar set the shared time. See [the engines](global-engines.md#what-went-wrong). `pbft` has no such wait.
Even the proposer cannot withdraw its own vote: the silent company and one liar may have completed the quorum. No rule of execution helps, because
the engines must agree on the block first. Only another protocol avoids the case, in which a block needs the signed times of f + 1 companies. That was not built.

**An overtaken hold, release or remark keeps its earlier readers** (`TestOvertakenHoldReleaseAndRemarkReachTheNewHolder`). The manual of 0.2.0
named "the holder that the receiving node knows", but that was a caveat: the former holder reads a reason that is meant for the holder. We reproduced
it with a delay of 1.5 s on the links of customs. These operations take neither a company, a version nor a deadline, and their two conditions do not
depend on the holder. No payload of the frozen rule versions therefore commits under one holder and is rejected under the next. A new condition would
not end the leak, because a rejected entry keeps its ciphertext, and it would let a transfer defeat a hold. The key would have to be granted
after the commit, which is a new entry format.

**A live report with a whole second and details can be repeated** (`TestLiveReportWithDetailsAndAWholeSecondIsNotRepeated`). The contract
cannot tell it from another transfer of that second. Two attempts were undone: a nonce derived from the details
[leaked them](bugs/bug-derived-nonce-leaks-details.md), and ignoring the details [rejected true transfers](bugs/bug-distinct-transfers-of-one-second-rejected.md).
A digest under the company's secret leaks too, as does anything that lets the contract compare. The contract is a function of public bytes, so any
member can run it on a state in which a declined, rejected or reversed report stands. It then learns whether the next report has the same details,
and a disclosure of one entry opens the other. Such a digest would also miss the other party's report of the transfer.
That leaves the sender's node. We built a third attempt, in which each such handoff waits for a confirmed read of the history. The benchmark's handoffs
have this form, and their p99 tripled (4 companies, 5,500 writes a second, a busy machine). The test still failed, because a node's bound ends at the
commit time and so rejects no report from a clock that is ahead. A new field could lift that limit, but not the second round of consensus. We undid it.

**A hold and the upgrade can overtake a confirmation** (`TestHoldCoversAConfirmationThatWasPreparedBeforeTheUpgrade`). We reproduced it with the same
delay, and [fixed the case of an earlier hold](bugs/bug-version2-confirmation-bypasses-hold.md). Version 3 checks the hold only if the proposal or the confirmation
has presence bit 20, which version 2 rejects. So each confirmation that can commit under version 2 also passes a hold under version 3. Waiting
while an upgrade is proposed would not suffice, because a signed batch can be delayed for the whole procedure. Blocking every such confirmation under version 2 would
forbid valid corrections of containers that have no hold.

**A time correction shortens a sender's `offer_expiry`** (`TestTimeCorrectionKeepsTheSendersOfferExpiry`). Rule version 3 [decides by the stored expiry
alone](bugs/bug-false-shared-time-extends-lifetimes.md), and is frozen. The node could only store another expiry, which would be wrong without a correction,
and it cannot know a later false time. Offering again for the sender would be a new entry that nobody asked for, with another version of the container.

**A batch that an earlier release renumbered runs again after a second restore** (`TestRestoreRecognizesABatchThatRuleVersion2HasRenumbered`).
Take a backup with a pending batch. In one run, the lost generation gave it a new number and anchor, and it committed. In another, it never
left the outbox, and a different request with equal transactions committed. The new anchor is a salted hash of private entries that are lost,
so the backup and the shared chain cannot tell the runs apart. Dropping the batch loses a request in the second run, and reports another's
results for it. Batches that this release renumbers are recognized.

## No promise is broken

**A request can be answered `PENDING` and then be unknown.** A node that has forwarded a request cannot know whether the leader has
logged it, so any other answer could be false. `PENDING` says only that the request may commit, and a repetition under its id is safe.

**Automatic disclosures lag while their sender's clients use up its quota.** They compete with those clients, and are not starved. With 48 clients on a quota of
1,000, 7,800 of 12,300 movements were disclosed after 30 s. With 12 clients on a quota of 500, the backlog was empty in 6 of 15 samples. Precedence would turn that lag into refused handoffs.

**An operation is `malformed` if a recovery abandons the rule version for which it was prepared.** Its payload has fields that the earlier version
lacks, and is signed into a batch. The rejection is final and true, and its readers are among those that the earlier version gives it.

| Limit | Argument |
|---|---|
| `recovery sign --trust-author` accepts unchecked entries. | The command refuses without the flag, and a recovery is needed only after more than f companies have failed. Signers could execute the entries instead, which would be a feature. |
| An offline recovery can lose an acknowledged shared entry. | Its n - f signers and the n - f participants share more than f companies. All of those must have lost their data or lie. An offline verifier cannot learn that a receipt's entry was lost. |
| During the catch-up after a restore, a holder condition uses the earlier holder. | It is promised to hold at its position in the company ledger, where the later handoff follows it. Refusing it would let other companies stall a private write (`TestPrivateCallsDoNotWaitForTheCatchUpAfterARestore`). |
| A restore can reorder pending shared requests. | Before rule version 5, a batch whose number the lost generation has used moves to the end of the outbox. A request is never divided, so its transactions keep their order. Requests that are pending together have no promised order. |
| A returning company sees `UNDECRYPTABLE` on a rejected handoff from its absence. | The entry names it as a party, but it was no member and so no reader. That is what the value means, and no details of a committed entry are missing. |
| `node vouch` and `--assume-new` can lose writes. | Each states a fact that the node cannot know, and needs an explicit flag. The node could check only by asking the nodes whose absence made the flag necessary. |
| Offers expire early if many clocks are ahead. | More than f clocks, counting liars, must be wrong, which no node can tell from the passing of time. Order and durability hold, and a committed outcome cannot change. |
| A company that has lied counts toward f until the next epoch. | Its signatures stay valid in that epoch, so three companies that lie in turn can supply what three liars at once could. The fault model bounds the companies that misbehave, without saying "at a time". |
| A company that equivocates can stop itself. | The shared chain then holds a batch with its signature that its log lacks. A second installation with its key leaves the same bytes, and going on would equivocate again. The other companies are not affected. |
| A user's foreign key that the ledger contradicts stops a sink. | The tables must equal the API, so the sink can neither keep an annulled container nor drop its remarks. It names the constraint, loses nothing, and goes on once the key is dropped, as the manual says. |
| A sink that starts with an expired token exits, and one that has failed often waits up to 30 s to retry. | At its start every failure is reported at once, as for a wrong URL, and the stored cursor stays. No time is promised for a retry. Resetting the delay at each commit would repeat a copy that always fails late without a pause. |
| Records of numbers such as `1e999` are slow to copy. | PostgreSQL expands them for the checksum: four records of 1 MiB took 3.4 s. Only the company's own writers can store them, and the sink lengthens its timeout for slow writes. |
| A copy with `owner` keeps the rows of a container that it no longer owns, and one with `party` an old summary of a container that has left it. | The first gets the new owner's name, and then only deletions; a remark outlasts an annulment in the ledger too. `party` promises only events and holds. |
| A tokens file that is cut exactly between two entries, or an intact entry with a lower level, gives a final denial. | The cut file has the bytes of a deliberate removal, and the lower level is the operator's. A final denial says only that no attempt runs, which stays true. `nerova token` replaces the file atomically. |
| A client takes one node's `UNAUTHENTICATED` as final, although the others may have a newer tokens file. | The manual lists that code as not retried. The call has written nothing, or is reported as pending. |
| While the connections are full, idle ones delay new ones: 100 of them delayed eight calls by 12 s in all at a limit of 512. | The manual says that a further connection waits. Each gets a second, because a slow handshake looks the same. At the default limit the reserve thus takes about 500 new ones a second. |
| A stolen node keeps the company's keys and secret. | The fault model trusts a company's own nodes, and nothing takes back what a machine has read. The documented rotation ends its access to the other nodes and companies, also if 0.1.0 removed it and so did not revoke it. |
| A custom contract that hangs or exits stops its lane. | Go cannot end a goroutine, and a timeout would give different outcomes on different nodes. Skipping the transaction would fork the ledger, so the node waits for corrected code. |
| Rule versions 1 to 4 keep their faults, and the command line of an earlier release cannot read a later version. | Every company must compute the same outcomes, and a released program cannot change. The upgrade is the fix. |
| A private request runs again after the window, unless its id is a UUIDv7. | An id without a date cannot be both forgotten and refused. Keeping all would add a row for each request for good. The manual promises the window, and both clients generate UUIDv7 ids. |
| Two holders can lengthen a container's history beyond a receipt's limit. | Each such handoff is legal, and the receipt states what it omits. They can no longer block an annulment, because from rule version 2 on its approvals do not depend on the holder. |
| A dishonest sender can encrypt details that a party cannot open. | The contract has no key, and such a sender could as well omit the details. The reader is told `UNDECRYPTABLE`, and the DCSA feed counts the omission. The choice of readers on a lagging node is [fixed](bugs/bug-movement-details-reach-wrong-company.md). |
| Other companies see timing and leadership terms; disks and backups are not encrypted. | The promise covers contents that reach another company. None of these holds contents or leaves the company with them. |
| The archive can hold the only copy of a segment. | The operator chooses that by setting `local_size`, and nodes delete only what they have read back. During an outage, reads of those entries fail and give no wrong answer. |
| A manifest of 0.1.0 that has lost its whole last record opens at the earlier flush. | Those bytes equal a crash before that record, in a format that is released. A running company repairs it. Only a restore from that one directory loses the difference, as from an older backup. |
| Nodes whose ledgers differ without a majority stop answering. | With one ledger against one, either choice can overwrite the right one. Stopping keeps every answer right, and a third node or an operator ends it. |

## Seen once, with a cause that is not proved

No logs remain of these. We injected each suspected cause once, on 4 x 3 nodes with `paxos` and `fastbft`, for a run of 15 s on one busy machine.
No run gave a wrong answer, and the control at 44,000 writes a second showed none of the symptoms. That makes the causes plausible, but cannot prove them.

| Seen | Injected | Result |
|---|---|---|
| A follower stopped serving for 4 s under overload, and a node once in ten minutes at 44,000 writes a second. | One follower's syncs took 1 s, for 4 s. | It logged that it lagged and stopped serving, as designed and as in the second sighting. No request failed, and private writes paused for at most 218 ms. |
| A run at 300,000 writes a second ended in refusals after 7 s. | Every disk was full, at 44,000 a second. | That run ended in refusals too. |
| Before 0.1.0, a run at 170,000 a second was far too slow for 35 s, and the SDK refused writes. | The generator was paused for 8 s. | The rate fell to 92,000. In another run, with 603092d, a generator that lagged by 3 s filled the SDK's queue. |
| Before 0.1.0, shared writes stalled for 16 to 18 s around a reboot under overload, which included 6 s of isolation. | Two of four companies were rebooted, with no isolation. | Handoffs paused for 5.6 s at 44,000 a second, and for 10.4 s at 330,000. |
| Before 0.1.0, one site's generator gave no report. | Nothing, since that takes separate machines. | It has [not recurred](scale.md) since the benchmark's script stopped using `--assume-new`. |
