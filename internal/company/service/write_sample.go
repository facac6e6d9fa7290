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
		outboxQueue:      {progress.OutboxBatchCount > 0, progress.LastBatchNumber - uint64(progress.OutboxBatchCount)},
		certificateQueue: {progress.Applied.Size > certifiedSize, certifiedSize},
		sharedCallQueue:  s.core.sampleCalls(contract.Shared),
	}
}

// sampleCalls ignores the private calls that read shared rows, because other companies' blocks can delay those.
func (c *Core) sampleCalls(scope contract.Scope) queueSample {
	isPending := func(call *Call) bool { return call.scope == scope && !call.isAnswered && !call.needsSharedRows }
	return queueSample{slices.ContainsFunc(c.calls, isPending), uint64(c.backlogs[scope].LastApplyTime.UnixNano())}
}
