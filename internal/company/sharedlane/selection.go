package sharedlane

import (
	"runtime"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/ledger"
)

// minSignaturesPerWorker makes the start of a goroutine cheap beside its signature checks.
const minSignaturesPerWorker = 4

// selectBatches returns the batches that the slot takes, and lists them in result. It takes a batch only if that is its
// sequence's next, so replays and conflicting variants have no effect. A participant's batch also needs its quota and,
// as an attachment, its signature. A skipped batch changes no state, because a block that is rebuilt from the chain
// lacks it. Only such a block, which a certificate covers, has participants' batches outside attachments.
//
// A batch that names another predecessor is discarded: it takes its number, so that no voter waits for it, but runs
// nothing.
func (l *Lane) selectBatches(offered []ledger.Batch, result *Result) []ledger.Batch {
	config, executor := l.position.Config, l.writer.Executor
	taken := make([]ledger.Batch, 0, len(offered))
	takeBatch := func(batch *ledger.Batch) (isTaken bool) {
		sequence := batch.GetSequence()
		lastNumber := max(l.position.LastBatchNumbers.GetNumber(batch.Origin, sequence),
			result.LastBatchNumbers.GetNumber(batch.Origin, sequence))
		if batch.Number != lastNumber+1 || !sequence.IsOpenTo(config, batch.Origin) {
			return false
		}
		if participant := config.GetParticipant(batch.Origin); participant != nil {
			isTaken = executor.AllowsBatch(participant)
		} else {
			isTaken = config.IsVoter(batch.Origin)
		}
		if !isTaken {
			return false
		}
		if !executor.FollowsLastBatch(&batch.BatchHeader) {
			*batch = ledger.NewDiscardedBatch(batch.Origin, batch.Number)
		}
		executor.TakeBatch(batch)
		result.LastBatchNumbers.AddBatch(&batch.BatchHeader)
		result.Batches, taken = append(result.Batches, batch.BatchHeader), append(taken, *batch)
		return true
	}
	isSigned, freeCount := l.verifyAttachments(offered), ledger.MaxBlockBatchCount-len(offered)
	for relayIndex := range offered {
		relayBatch := &offered[relayIndex]
		if !takeBatch(relayBatch) {
			continue
		}
		for index := range relayBatch.Attachments {
			if attachment := &relayBatch.Attachments[index]; freeCount > 0 && isSigned[attachment] && takeBatch(attachment) {
				freeCount--
			}
		}
	}
	return taken
}

// verifyAttachments checks in parallel which attachments have a new number and the signature of an active participant.
func (l *Lane) verifyAttachments(offered []ledger.Batch) map[*ledger.Batch]bool {
	type check struct {
		batch   *ledger.Batch
		isValid bool
	}
	var checks []check
	for relayIndex := range offered {
		attachments := offered[relayIndex].Attachments
		for index := range attachments {
			batch := &attachments[index]
			if batch.Number > l.position.LastBatchNumbers.GetNumber(batch.Origin, ledger.DataSequence) {
				checks = append(checks, check{batch: batch})
			}
		}
	}
	if len(checks) == 0 {
		return nil
	}
	config := l.position.Config
	runChecks := func(part []check) {
		for index := range part {
			batch := part[index].batch
			part[index].isValid = config.Participants.Verify(l.id, batch.Origin, batch.ComputeStatement(config), batch.Signature)
		}
	}
	var workers sync.WaitGroup
	partLength := min(max(len(checks)/runtime.GOMAXPROCS(0)+1, minSignaturesPerWorker), len(checks))
	for part := range slices.Chunk(checks[partLength:], partLength) {
		workers.Go(func() { runChecks(part) })
	}
	runChecks(checks[:partLength])
	workers.Wait()
	isSigned := make(map[*ledger.Batch]bool, len(checks))
	for _, finished := range checks {
		isSigned[finished.batch] = finished.isValid
	}
	return isSigned
}
