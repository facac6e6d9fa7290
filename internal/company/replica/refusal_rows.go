package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// From ruleVersion6 on, a final refusal is a row that never changes or expires. The first one of a request id is stored
// under that id, and each further one under the id and its digest. A row holds its number, which counts from 0, and the
// Refusal. A rebuild proves by those numbers that it has all rows, or else takes them from the requestJournal.

func makeRefusalRowKey(key RequestKey) []byte {
	return codec.AppendString([]byte{tableRefusals}, string(key))
}

// makeUsedUpIDRowKey returns the key of a second row of a deferred request's refusal that can have no shared entry.
// Like such an entry, that row refuses other contents under the id.
func makeUsedUpIDRowKey(key RequestKey) []byte { return append(makeRefusalRowKey(key), 0) }

// listRefusalRowKeys returns the store keys that the refusals of key and digest can have, the first one's first.
func listRefusalRowKeys(key RequestKey, digest RequestDigest) [][]byte {
	return [][]byte{makeRefusalRowKey(key), append(makeRefusalRowKey(key), digest[:]...), makeUsedUpIDRowKey(key)}
}

func findUsedUpID(rows contract.Reader, key RequestKey) (state RequestState, isUsedUp bool) {
	refusal := readRefusalRow(rows, makeUsedUpIDRowKey(key))
	if refusal == nil {
		return RequestState{}, false
	}
	return RequestState{Phase: PhaseRefused, Digest: refusal.Digest, Count: 1, Refusal: refusal}, true
}

// readRefusalRow returns nil if rows lacks rowKey.
func readRefusalRow(rows contract.Reader, rowKey []byte) *Refusal {
	row, found := rows.Get(rowKey)
	if !found {
		return nil
	}
	reader := codec.NewReader(row)
	reader.ReadUint() // the number
	return readRefusal(reader)
}

// findRefusalRow returns the refusal of key and digest, or nil and the store key that its row would have.
func findRefusalRow(rows contract.Reader, key RequestKey, digest RequestDigest) (refusal *Refusal, rowKey []byte) {
	rowKey = makeRefusalRowKey(key)
	if refusal = readRefusalRow(rows, rowKey); refusal == nil || refusal.Digest == digest {
		return refusal, rowKey
	}
	rowKey = append(rowKey, digest[:]...)
	return readRefusalRow(rows, rowKey), rowKey
}

// storeRefusalRow stores a final refusal, which replaces the provisional ones of its id.
func (r *Replica) storeRefusalRow(refusal *Refusal) {
	if len(r.refusals.byKey[refusal.Key]) > 0 {
		r.refusals.dropRefusals(func(listed *Refusal) bool { return listed.Key == refusal.Key })
	}
	stored, rowKey := findRefusalRow(r.requests.rows, refusal.Key, refusal.Digest)
	if refusal.Reason == lostRefusalReason && r.cold.getPurgeLimit(cold.Refusals) > 0 {
		// No node has attached the first refusal of the id, which must stay. The row of the id reports this one.
		rowKey = listRefusalRowKeys(refusal.Key, refusal.Digest)[1]
	}
	if stored == nil {
		r.putRefusalRow(rowKey, refusal)
	}
}

func (r *Replica) putRefusalRow(rowKey []byte, refusal *Refusal) {
	row := appendRefusal(codec.AppendUint(nil, r.refusalRowCount), refusal)
	r.writer.State.Put(rowKey, row)
	r.requests.journal.addRow(rowKey, row)
	r.refusalRowCount++
}

// moveFinalRefusalsToRows activates ruleVersion6.
func (r *Replica) moveFinalRefusalsToRows() {
	r.refusals.dropExpiredRefusals(&r.requests.clock)
	listed := slices.Clone(r.refusals.all)
	r.refusals = refusalTable{}
	for _, refusal := range listed {
		if refusal.IsFinal {
			r.storeRefusalRow(refusal)
		} else {
			r.refusals.addRefusal(refusal)
		}
	}
}

// salvageRefusals copies the refusal rows that the flush had from all sources.
func (b *rebuilder) salvageRefusals(ctx context.Context) error {
	firstNumber := b.flushed.cold.getPurgeLimit(cold.Refusals)
	expectedCount, copied, copiedCount := b.flushed.refusalRowCount, indexSet{}, firstNumber
	// A restore that has accepted the loss of rows leaves unused numbers, so a source without gaps is a proof too.
	hasCompleteSource := false
	for _, source := range b.sources {
		isComplete := source.flushed.refusalRowCount >= expectedCount && !b.mayHavePurgedMore(source, cold.Refusals)
		err := source.VisitKeyspace(ctx, tableRefusals, func(fragment lsm.Fragment) error {
			if fragment.Kind != lsm.FragmentRow {
				isComplete = isComplete && fragment.Kind != lsm.FragmentGap
				return ctx.Err()
			}
			number := getRefusalNumber(fragment.Key, fragment.Value)
			if number < firstNumber || number >= expectedCount || copied.contains(number) {
				return ctx.Err()
			}
			copied.addRange(number, 1, 0, expectedCount)
			copiedCount++
			return b.putRow(fragment.Key, fragment.Value)
		})
		hasCompleteSource = hasCompleteSource || isComplete && err == nil
	}
	if err := cmp.Or(ctx.Err(), b.Err()); err != nil || copiedCount == expectedCount || hasCompleteSource {
		return err
	}
	if gaps, err := b.copyJournalRows(ctx, tableRefusals); err != nil || len(gaps) == 0 {
		return err
	}
	return fmt.Errorf("%w of %d final refusals", ErrRowsLost, expectedCount-copiedCount)
}
