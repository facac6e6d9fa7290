package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// abandonedStateTargetBytes is the size of its rows at which an entry of ledger.KindAbandonedState ends.
const abandonedStateTargetBytes = 256 << 10

var requestKeyspaces = []byte{tableDatedRequests, tableUndatedRequests, tableNamedRequests, tableUUIDRequests}

// OpenRewound opens the flushed copy of a backup without its shared entries from index size on, which an offline
// recovery has abandoned. It replays the whole shared chain, and keeps the whole private one. The storage must do no
// background work. The caller then calls StartGeneration, and discards the storage unless both succeed.
func OpenRewound(ctx context.Context, options Options, size uint64, fetchFrontier FetchFrontierFunc) (*Replica, error) {
	job := &rewinder{options: options, size: size}
	err := job.useStorage(func(opened *storage.Storage) error {
		return job.discardAbandonedSnapshot(ctx, opened, fetchFrontier)
	})
	if err == nil {
		err = job.useStorage(func(opened *storage.Storage) error { return job.replayChains(ctx, opened) })
	}
	if err == nil && job.flushedPosition != nil {
		err = job.useStorage(func(opened *storage.Storage) error {
			metadata, attachments := job.flushedPosition.EncodeMetadata(opened.GetLane(storage.SharedChain).State)
			return opened.RewindSharedLane(ctx, job.size, metadata, attachments...)
		})
	}
	if err != nil {
		return nil, err
	}
	r, err := Open(options)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(r.ActivateLatestRules(), r.rewindLogLane(ctx, &job.position)); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	r.pendingRewind = job
	return r, nil
}

// rewinder returns the shared lane of a closed storage to size.
type rewinder struct {
	options Options
	size    uint64
	// isSnapshotAbandoned reports that the shared chain has been restarted at size. states then stays empty.
	isSnapshotAbandoned bool
	// position is that at size. flushedPosition is nil unless the lane's flush must return to it too.
	position        sharedlane.Position
	flushedPosition *sharedlane.Position
	// states holds the entries of ledger.KindAbandonedState. The last one still lacks rows, which have rowBytes.
	states   []ledger.Entry
	rows     execution.SharedReads
	rowBytes int
}

func (j *rewinder) useStorage(use func(*storage.Storage) error) error {
	opened, err := j.options.OpenStorage()
	if err != nil {
		return err
	}
	return errors.Join(use(opened), opened.Close())
}

// replayChains commits the shared rows up to size, and then executes the later entries in memory to collect states.
func (j *rewinder) replayChains(ctx context.Context, opened *storage.Storage) (err error) {
	b := &rebuilder{Rebuild: &storage.Rebuild{Storage: opened}}
	if err := b.readFlush(j.options); err != nil {
		return err
	}
	if err := b.flushed.participantFiles.Load(opened.State); err != nil {
		return err
	}
	markedSize, flushedSize := b.flushed.marked.Checkpoint.Size, opened.Shared.GetSize()
	j.size, j.position = min(j.size, markedSize), b.flushed.marked
	if j.size == markedSize && j.size >= flushedSize {
		return nil
	}
	if skip := b.flushed.skip; skip != nil && flushedSize < j.size && j.size < skip.Target.Checkpoint.Size {
		return fmt.Errorf("the backup was taken during a skip over index %d; restore an earlier or a later one", j.size)
	}
	if first, err := opened.Shared.Get(ctx, j.size); err == nil && !canStartSlot(first) {
		return fmt.Errorf("no slot starts at index %d, so the shared chain differs before the recovery", j.size)
	}
	replay, err := b.startReplay()
	if err != nil {
		return err
	}
	replay.flushedSharedSize = min(j.size, flushedSize)
	if err := replay.advanceSharedState(ctx, j.size); err != nil {
		return err
	}
	j.position = replay.shared.GetPosition()
	if j.position.Checkpoint.Root, err = opened.Shared.GetRootAt(ctx, j.size); err != nil {
		return err
	}
	if j.size < flushedSize || j.isSnapshotAbandoned {
		j.flushedPosition = &j.position
	}
	if j.isSnapshotAbandoned {
		return nil
	}
	return j.collectStates(ctx, replay, flushedSize)
}

// collectStates sets states to what the private transactions after the first abandoned entry have read.
func (j *rewinder) collectStates(ctx context.Context, replay *chainReplay, flushedSize uint64) error {
	private, rewinds := replay.Private, replay.flushed.rewinds
	search := weaveSearch{private: private, privateSize: private.GetSize(), rewinds: rewinds}
	start, _, err := search.findFirstEntry(ctx, j.size+1)
	if err != nil {
		return err
	}
	defer j.finishState()
	return private.Read(ctx, start, private.GetSize(), func(index uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(data)
		if _, isRecorded := rewinds.FindRewind(index, entry.SharedSize); isRecorded || entry.Kind != ledger.KindPrivate {
			return err
		}
		if err = replay.shared.ReplayTo(ctx, min(entry.SharedSize, flushedSize), ctx.Err); err == nil {
			err = replay.advanceSharedState(ctx, entry.SharedSize)
		}
		next := ledger.Entry{Kind: ledger.KindAbandonedState, AbandonedSize: entry.SharedSize}
		if config := replay.shared.GetConfig(); replay.config == nil || config.Epoch != replay.config.Epoch ||
			config.Participants != replay.config.Participants {
			replay.config, next.Config = config, config.EncodeWithParticipants()
		}
		j.addRows(next, replay.shared.CollectSharedReads(ledger.AppendTransaction(nil, entry.Transaction)))
		return errors.Join(err, replay.Err())
	})
}

// addRows adds rows to the last state, or else to next.
func (j *rewinder) addRows(next ledger.Entry, rows execution.SharedReads) {
	if next.Config != nil || len(rows) > 0 &&
		(j.states[len(j.states)-1].AbandonedSize != next.AbandonedSize || j.rowBytes >= abandonedStateTargetBytes) {
		j.finishState()
		j.states, j.rows, j.rowBytes = append(j.states, next), execution.SharedReads{}, 0
	}
	for key, value := range rows {
		j.rowBytes += len(key) + len(value)
	}
	maps.Copy(j.rows, rows)
}

func (j *rewinder) finishState() {
	if len(j.states) > 0 {
		j.states[len(j.states)-1].SharedRows = execution.AppendSharedReads(nil, j.rows)
	}
}

// rewindLogLane drops all that the log lane knows of the slots after position, and flushes it.
func (r *Replica) rewindLogLane(ctx context.Context, position *sharedlane.Position) error {
	end := position.Checkpoint
	r.blocks.truncate(r.writer.State, end.Slot)
	r.shared.unmarked, r.unmarkedCertificates = nil, nil
	if end.Size < r.marked.Checkpoint.Size {
		r.marked, r.wovenSize = position.Clone(), end.Size
		if end.Slot < r.getSkippedSlot() {
			r.skip = nil
		}
		r.rewindCertificates()
		r.cold.rewindSharedIndexes(end.Size)
		if err := errors.Join(r.startEpoch(), r.dropSharedRequests(ctx)); err != nil {
			return err
		}
		lastNumber := r.outbox.sequences[ledger.DataSequence].lastNumber
		r.rewinds = append(r.rewinds,
			ledger.Rewind{Start: r.writer.Chain.GetSize(), SharedSize: end.Size, BatchNumber: lastNumber})
	}
	err := r.BeginFlush()()
	// A rebuild would take a deleted id from an older run.
	for _, keyspace := range requestKeyspaces {
		err = errors.Join(err, (&storage.Rebuild{Storage: r.storage}).MergeRuns(keyspace))
	}
	return r.Reload(func() error { return err })
}

// rewindCertificates leaves marked without a certificate, unless it has one already. The recovery's covers it.
func (r *Replica) rewindCertificates() {
	end := r.marked.Checkpoint
	r.epochCertificates = r.epochCertificates[:r.marked.Config.Epoch]
	switch count := len(r.epochCertificates); {
	case r.certificate.Slot <= end.Slot:
	case count > 0:
		r.certificate = r.epochCertificates[count-1]
	default:
		r.certificate = ledger.Certificate{Checkpoint: sharedlane.ComputeGenesisPosition(r.options.Genesis).Checkpoint}
	}
	if r.uncertified = nil; r.certificate.Slot < end.Slot {
		r.uncertified = []ledger.Checkpoint{end}
	}
}

// dropSharedRequests forgets the shared requests whose entries are after marked, so that their ids name no other entry.
// It also drops the pending ones, which can refer to abandoned entries or be encrypted under their keys. A request
// whose linked writes have run keeps its id, since the private chain keeps those writes.
func (r *Replica) dropSharedRequests(ctx context.Context) error {
	size, lastNumbers := r.marked.Checkpoint.Size, r.marked.LastBatchNumbers.GetNumbers(r.options.Company)
	r.outbox, r.withheldSenders, r.restoredWrites = newOutbox(lastNumbers), withheldSenders{}, restoredWrites{}
	clear(r.deferred.byKey)
	r.requests.journal = requestJournal{}
	r.unknownBatches = slices.DeleteFunc(r.unknownBatches,
		func(batch UnknownBatch) bool { return !lastNumbers.Contains(batch.Number) })
	rows := r.requests.rows
	dropRow := func(key, value []byte) {
		request, bucket := decodeRequestRow(key, value), codec.NewReader(value).ReadUint()
		switch counts := &r.requests.counts; {
		case request.Scope != contract.Shared || request.Phase != PhaseQueued && request.FirstIndex < size:
		case request.FirstLinkedIndex != 0:
			if request.Count, request.FirstIndex = 0, size; key[0] == tableUndatedRequests {
				bucket = rows.getPermanentBucket()
			}
			rows.Put(key, appendRequestState(codec.AppendUint(nil, bucket), request))
		default:
			if rows.Delete(key); request.Phase != PhaseQueued && !counts.start.includesRequest(request) {
				counts.removeSharedID(key[0], bucket)
			}
		}
	}
	purged, err := r.listPurgedIDs(ctx, size)
	for _, keyspace := range requestKeyspaces {
		local := rows.NewIterator([]byte{keyspace}, []byte{keyspace + 1})
		for local.Next() {
			dropRow(local.Key(), local.Value())
		}
		err = errors.Join(err, local.Close())
	}
	for _, key := range slices.Sorted(maps.Keys(purged)) {
		dropRow([]byte(key), purged[key])
	}
	r.requests.counts.start.shared = min(r.requests.counts.start.shared, size)
	return err
}

// finishRewind appends the entries of a pending rewind, after the opening entry of its restore.
func (r *Replica) finishRewind() error {
	job := r.pendingRewind
	if r.pendingRewind = nil; job == nil {
		return nil
	}
	if job.isSnapshotAbandoned {
		return r.appendPrivateCheckpoint()
	}
	for index := range job.states {
		r.appendRewindEntry(&job.states[index])
	}
	return nil
}

func (r *Replica) appendRewindEntry(entry *ledger.Entry) {
	r.appendPrivateEntry(entry)
	r.rewinds[len(r.rewinds)-1].End = r.writer.Chain.GetSize()
}

// canStartSlot reports whether the encoded shared entry has the kind of the first entry of a slot.
func canStartSlot(entry []byte) bool {
	kind := ledger.GetEntryKind(entry)
	return kind == ledger.KindSlotHeader || kind == ledger.KindConfiguration
}
