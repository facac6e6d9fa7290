// Package diskspace refuses a company's writes while its disks are nearly full.
package diskspace

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/service"
)

const (
	checkInterval = time.Second
	// reportLifetime is how long a peer's report of a full disk counts. The peer repeats it every checkInterval.
	reportLifetime = 3 * checkInterval
)

// Options are what a Monitor reads and calls.
type Options struct {
	NodeName  string
	FS        vfs.FS
	Directory string
	// ReserveBytes are left to the writes in flight, to compactions and to the other companies' shared entries.
	ReserveBytes uint64
	ListMembers  func() []companylog.MemberStatus
	IsConnected  func(peer string) bool
	// SendReport makes peer call HandleReport.
	SendReport func(peer string)
	Logger     *slog.Logger
}

// Monitor knows which of the company's disks have less free space than their reserve.
type Monitor struct {
	Options
	// ownError is set while this node's disk is nearly full, and majorityError
	// while no majority of the voters has room.
	ownError, majorityError atomic.Pointer[error]
	// spareBytes is the free space above the reserve, or nil before the first measurement.
	spareBytes atomic.Pointer[int64]
	// reportTimes maps a peer's name to the time.Time of its last report.
	reportTimes sync.Map
	forecast    forecaster
}

// HandleReport records that the disk of the node called from is nearly full.
func (m *Monitor) HandleReport(from string) { m.reportTimes.Store(from, time.Now()) }

func (m *Monitor) isPeerFull(name string) bool {
	value, _ := m.reportTimes.Load(name)
	reportTime, _ := value.(time.Time)
	return time.Since(reportTime) < reportLifetime
}

// Run measures the disk until ctx ends.
func (m *Monitor) Run(ctx context.Context) error {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		// Without a measurement the last verdict stands.
		if usage, err := m.FS.GetDiskUsage(m.Directory); err == nil {
			m.recordFreeDiskBytes(usage.AvailBytes)
		}
		m.checkCompanyDisks()
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

func (m *Monitor) recordFreeDiskBytes(freeBytes uint64) {
	reserve := m.ReserveBytes
	m.spareBytes.Store(new(int64(freeBytes) - int64(reserve)))
	m.forecast.addSample(sample{time.Now(), m.GetSpareBytes()})
	if freeBytes >= reserve {
		if m.ownError.Swap(nil) != nil {
			m.Logger.Info("the disk has room again; accepting writes")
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
		m.Logger.Error("refusing writes", "error", err)
	}
}

// checkCompanyDisks reports this node's full disk to its peers. Every node
// stores every write, so all refuse writes unless a majority has room.
func (m *Monitor) checkCompanyDisks() {
	isFull := m.ownError.Load() != nil
	var fullNodes []string
	voterCount, writableCount := 0, 0
	for _, member := range m.ListMembers() {
		isSelf := member.Name == m.NodeName
		if isFull && !isSelf {
			m.SendReport(member.Name)
		}
		if !member.IsVoter {
			continue
		}
		voterCount++
		if isSelf && isFull || m.isPeerFull(member.Name) {
			fullNodes = append(fullNodes, member.Name)
		} else if isSelf || m.IsConnected(member.Name) {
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

// CheckSpace returns an error while writes must be refused for lack of space.
func (m *Monitor) CheckSpace() error {
	for _, err := range [...]*error{m.ownError.Load(), m.majorityError.Load()} {
		if err != nil {
			return *err
		}
	}
	return nil
}

// IsOwnDiskFull reports whether this node's disk has less free space than its reserve.
func (m *Monitor) IsOwnDiskFull() bool { return m.ownError.Load() != nil }

// GetSpareBytes returns the free space above the reserve, or math.MaxInt64 before the first measurement.
func (m *Monitor) GetSpareBytes() int64 {
	if spareBytes := m.spareBytes.Load(); spareBytes != nil {
		return *spareBytes
	}
	return math.MaxInt64
}
