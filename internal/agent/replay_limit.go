package agent

// countMissingEntries returns Status.MissingEntryCount.
func (e *epoch) countMissingEntries() uint64 {
	certifiedSize := e.certifier.getHighest().Size
	return certifiedSize - min(certifiedSize, e.weaver.applied.Size)
}

func (e *epoch) isReplayPaused() bool {
	return e.options.IsReplayPaused != nil && e.options.IsReplayPaused(e.countMissingEntries(),
		e.attachments.appliedNumbers.GetNumbers(e.options.Company).CountBatches())
}
