package node

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/network/transport"
)

const (
	diskCheckInterval = time.Second
	// diskReportLifetime is how long a peer's empty message on channelDiskFull
	// counts. The peer repeats it every diskCheckInterval.
	diskReportLifetime = 3 * diskCheckInterval
)

// diskMonitor knows which of the company's disks have less free space than their
// reserve. The reserve is left to the writes in flight, to compactions and to
// the other companies' shared entries.
type diskMonitor struct {
	*settings
	mesh *transport.Mesh

	// ownError is set while this node's disk is nearly full, and majorityError
	// while no majority of the voters has free space.
	ownError, majorityError atomic.Pointer[error]
	// reportTimes maps a peer's name to the time.Time of its last report.
	reportTimes sync.Map
}

func (m *diskMonitor) handleReport(from string, _ []byte) { m.reportTimes.Store(from, time.Now()) }

func (m *diskMonitor) isPeerFull(name string) bool {
	value, _ := m.reportTimes.Load(name)
	reportTime, _ := value.(time.Time)
	return time.Since(reportTime) < diskReportLifetime
}

func (m *diskMonitor) monitorDisk(ctx context.Context, log *companylog.Log) error {
	ticker := time.NewTicker(diskCheckInterval)
	defer ticker.Stop()
	for {
		// Without a measurement the last verdict stands.
		if usage, err := m.fs.GetDiskUsage(m.config.DataDirectory); err == nil {
			m.recordFreeDiskBytes(usage.AvailBytes)
		}
		m.checkCompanyDisks(log.GetStatus())
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

func (m *diskMonitor) recordFreeDiskBytes(freeBytes uint64) {
	reserve := m.config.Storage.GetDiskReserve()
	if freeBytes >= uint64(reserve) {
		if m.ownError.Swap(nil) != nil {
			m.logger.Info("the disk has free space again; accepting writes")
		}
		return
	}
	err := fmt.Errorf(
		"%w: its disk is nearly full: %d MiB are free, and storage.disk_reserve is %d MiB",
		service.ErrUnavailable,
		freeBytes>>20,
		reserve>>20,
	)
	if m.ownError.Swap(&err) == nil {
		m.logger.Error("refusing writes", "error", err)
	}
}

// checkCompanyDisks reports this node's full disk to its peers. Every node
// stores every write, so all refuse writes unless a majority has free space.
func (m *diskMonitor) checkCompanyDisks(status companylog.Status) {
	isFull := m.ownError.Load() != nil
	var fullNodes []string
	voterCount, writableCount := 0, 0
	for _, member := range status.Members {
		isSelf := member.Name == m.config.Name
		if isFull && !isSelf {
			m.mesh.Send(member.Name, channelDiskFull, nil)
		}
		if !member.IsVoter {
			continue
		}
		voterCount++
		if isSelf && isFull || m.isPeerFull(member.Name) {
			fullNodes = append(fullNodes, member.Name)
		} else if isSelf || m.mesh.IsConnected(member.Name) {
			writableCount++
		}
	}
	if len(fullNodes) > 0 && 2*writableCount <= voterCount {
		err := fmt.Errorf(
			"%w: no majority of the company's nodes has disk space; the disk is nearly full on %s",
			service.ErrUnavailable,
			strings.Join(fullNodes, ", "),
		)
		m.majorityError.Store(&err)
		return
	}
	m.majorityError.Store(nil)
}

// checkDiskSpace returns an error while writes must be refused for lack of space.
func (m *diskMonitor) checkDiskSpace() error {
	for _, err := range [...]*error{m.ownError.Load(), m.majorityError.Load()} {
		if err != nil {
			return *err
		}
	}
	return nil
}

// describeDiskStall says why this node's disk refuses writes, or returns "".
func (m *diskMonitor) describeDiskStall() string {
	if err := m.checkDiskSpace(); err != nil {
		return fmt.Sprintf("node %s: %v", m.config.Name, err)
	}
	return ""
}
