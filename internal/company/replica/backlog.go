package replica

// Backlog is the background work that the storage has not finished.
type Backlog struct {
	// UnindexedEntryCount is the number of private entries that the index of record histories lacks.
	UnindexedEntryCount uint64
	// UnmergedRunCount is the number of the state's runs whose merge is due or running.
	UnmergedRunCount int
}

// GetBacklog is safe for concurrent use. It does not wait for a storage that is closed or being replaced.
func (r *Replica) GetBacklog() (backlog Backlog, isKnown bool) {
	if !r.storageMutex.TryRLock() {
		return Backlog{}, false
	}
	defer r.storageMutex.RUnlock()
	if r.storage == nil {
		return Backlog{}, false
	}
	indexedCount, entryCount := r.storage.RecordIndex.GetSize(), r.storage.Private.GetSize()
	return Backlog{
		UnindexedEntryCount: entryCount - min(indexedCount, entryCount),
		UnmergedRunCount:    r.storage.State.GetTree().CountUnmergedRuns(),
	}, true
}
