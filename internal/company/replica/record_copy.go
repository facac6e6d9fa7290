package replica

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/ledger"
)

// copiedPageSize records are read from the source at once.
const copiedPageSize = 1000

// CopyRecords gives a new replica that has no driver the generation, log index and retired keys of source, which has
// just started that generation. It then writes each current record of source again, with its commit time and a new
// version. The shared chain stays at the genesis. After an error or a crash, the storage must be discarded.
//
// The UUIDv7 request ids of source expire, so that a retry cannot repeat a copied write. Those dated after now do not,
// because new ids would be refused too.
func (r *Replica) CopyRecords(ctx context.Context, source *Replica, now time.Time) error {
	if err := r.activateRuleVersion2(); err != nil {
		return err
	}
	r.appliedIndex = source.appliedIndex
	r.requests.clock.forgottenTime = min(source.getLastRequestIDTime(), now.UnixMilli())
	for r.getGeneration() < source.getGeneration() {
		r.openGeneration()
	}
	for _, copyRows := range []func(*Query) error{r.copyRetiredKeys, r.copyRecordPages} {
		if err := source.Query(ctx, copyRows); err != nil {
			return err
		}
	}
	return r.BeginFlush()()
}

// getLastRequestIDTime returns a time that no UUIDv7 id of an applied or queued request is dated after.
func (r *Replica) getLastRequestIDTime() int64 {
	if r.requests.hasVersion1Rows() {
		return math.MaxInt64
	}
	lastTime := max(r.requests.getForgottenTime(), r.requests.clock.lastEarlyTime)
	for _, bucket := range r.requests.clock.datedBuckets {
		lastTime = max(lastTime, bucket.lastTime)
	}
	for _, key := range r.outbox.listQueuedKeys() {
		lastTime = max(lastTime, key.GetTime())
	}
	return lastTime
}

// copyRetiredKeys also retires the keys of all earlier epochs, because their batches are unknown to the new log.
func (r *Replica) copyRetiredKeys(source *Query) error {
	for epoch := range source.GetProgress().Keyring.Config.Epoch {
		config, err := source.GetEpochConfig(epoch)
		if err != nil {
			return err
		}
		if member := config.GetMember(r.options.Company); member != nil {
			r.writer.State.Put(makeRetiredKey(member.SigningKey), nil)
		}
	}
	rows := source.replica.writer.State.NewIterator([]byte{tableRetiredKeys}, []byte{tableRetiredKeys + 1})
	for rows.Next() {
		r.writer.State.Put(rows.Key(), nil)
	}
	return rows.Close()
}

func (r *Replica) copyRecordPages(source *Query) error {
	readEntry := source.GetEntryFunc(contract.Private)
	for after := ""; ; {
		page, next, err := records.ListRecords(source.GetScan(records.Name), readEntry, "", after, copiedPageSize)
		for index := 0; index < len(page) && err == nil; index++ {
			err = r.putCopiedRecord(&page[index])
		}
		if err == nil && r.writer.GetFlushDemand() >= 1 {
			err = r.BeginFlush()()
		}
		if err != nil || next == "" {
			return err
		}
		after = next
	}
}

func (r *Replica) putCopiedRecord(copied *records.Record) error {
	write := records.Write{Key: copied.Key, Value: copied.Value, Encoding: copied.Encoding}
	payload, err := records.Operation{Writes: []records.Write{write}}.Encode()
	if err != nil {
		return fmt.Errorf("record %q: %w", copied.Key, err)
	}
	entry := r.newPrivateEntry("")
	entry.Time = copied.Time
	body := ledger.AppendTransaction(nil, ledger.Transaction{Contract: records.Name, Payload: payload})
	r.writer.Executor.SetSharedReads(noSharedReads)
	if outcome := r.writer.ExecuteTransactions(entry, codec.NewReader(body), 1, true)[0]; !outcome.IsCommitted() {
		return fmt.Errorf("the put of record %q was rejected with code %s", copied.Key, outcome.Code)
	}
	return r.writer.Err()
}
