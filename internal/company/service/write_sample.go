package service

import (
	"slices"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/companylog"
)

// SampleWrites returns the input of StallDetector.AddSample.
func (s *Service) SampleWrites(logStatus companylog.Status) WriteSample {
	progress := s.GetProgress()
	certifiedSize := s.GetCertifiedSize(progress)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return WriteSample{
		logQueue:         {logStatus.LastIndex > logStatus.AppliedIndex, logStatus.AppliedIndex},
		privateCallQueue: s.core.sampleCalls(contract.Private),
		outboxQueue:      {progress.OutboxBatchCount > 0, progress.MarkedBatchNumbers.CountBatches()},
		certificateQueue: {progress.Applied.Size > certifiedSize, certifiedSize},
		sharedCallQueue:  s.core.sampleCalls(contract.Shared),
	}
}

// measuresScope reports whether the call's delay is that of scope. It excludes a private call that reads shared rows,
// because other companies' blocks can delay that.
func (c *Call) measuresScope(scope contract.Scope) bool {
	return c.getAwaitedScope() == scope && !c.needsSharedRows
}

func (c *Core) sampleCalls(scope contract.Scope) queueSample {
	isPending := func(call *Call) bool { return call.measuresScope(scope) && !call.isAnswered }
	return queueSample{slices.ContainsFunc(c.calls, isPending), uint64(c.backlogs[scope].LastApplyTime.UnixNano())}
}
