package replica

import (
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/ledger"
)

// getLineages covers every earlier read of the query.
func (q *Query) getLineages() ledger.Lineages { return q.getPublication().Lineages }

// GetPrivatePosition returns the position of a private entry that the query has read.
func (q *Query) GetPrivatePosition(index uint64) ledger.Position {
	return q.getPublication().GetPosition(contract.Private, index)
}

// GetRecordVersion returns the version of the record with key, or 0 if it is absent.
func (q *Query) GetRecordVersion(key string) (uint64, error) {
	stored, err := records.GetStoredVersion(q.GetState(records.Name), key)
	return stored.GetVersion(q.getLineages()), err
}

// GetRecord returns the record with key. Its version is 0 if it is absent.
func (q *Query) GetRecord(key string) (records.Record, error) {
	stored, err := records.GetStoredVersion(q.GetState(records.Name), key)
	if err != nil || stored == 0 {
		return records.Record{Key: key}, err
	}
	return records.ReadRecord(q.GetEntryFunc(contract.Private), q.getLineages(), key, stored)
}

// NewRecordLister returns a lister that is valid until the query ends.
func (q *Query) NewRecordLister() records.Lister {
	return records.Lister{
		Scan:      q.getLimitedScan(records.Name, records.MaxSkippedCount),
		ReadEntry: q.GetEntryFunc(contract.Private), GetLineages: q.getLineages,
		Prefetch: func(indexes []uint64, limitBytes int) { q.PrefetchEntries(contract.Private, indexes, limitBytes) },
	}
}
