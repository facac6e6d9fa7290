package node

import (
	"sync"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// stallMonitor is a service.StallDetector that is safe for concurrent use.
type stallMonitor struct {
	mutex    sync.Mutex
	detector service.StallDetector
}

func (m *stallMonitor) describeStall(scope contract.Scope) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.detector.DescribeStall(scope)
}

func (n *node) monitorStalls() error {
	for timing.WaitForTick(n.ctx, service.StallSampleInterval) {
		sample := n.service.SampleWrites(n.log.Status())
		n.stalls.mutex.Lock()
		n.stalls.detector.AddSample(sample)
		n.stalls.mutex.Unlock()
	}
	return nil
}
