package replica

import "github.com/nerova-freight/ledger/contract"

// PeekSharedState passes the state of the shared contract called name to read, unless that needs a wait. Rows that are
// not in memory count as absent. The state can be behind or ahead of the progress, and the lane waits for read.
func (r *Replica) PeekSharedState(name string, read func(contract.Reader)) {
	if !r.storageMutex.TryRLock() {
		return
	}
	defer r.storageMutex.RUnlock()
	if r.storage == nil || !r.shared.lane.TryRLock() {
		return
	}
	defer r.shared.lane.RUnlock()
	if published := r.published.Load(); published.err == nil && published.SharedPause == nil {
		read(r.options.Contracts.NewReader(cachedRowReader{r.shared.lane}, name))
	}
}

type cachedRowReader struct{ rows laneState }

func (r cachedRowReader) Get(key []byte) ([]byte, bool) {
	value, found, isKnown := r.rows.GetCached(key)
	return value, found && isKnown
}
