package node

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/service"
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
	// ownError is set while this node's disk is nearly full, and majorityError
	// while no majority of the voters has room.
	ownError, majorityError atomic.Pointer[error]
	// spareBytes is the free space above the reserve, or nil before the first measurement.
	spareBytes atomic.Pointer[int64]
	// reportTimes maps a peer's name to the time.Time of its last report.
	reportTimes sync.Map
}

func (m *diskMonitor) handleReport(from string, _ []byte) { m.reportTimes.Store(from, time.Now()) }

func (m *diskMonitor) isPeerFull(name string) bool {
	value, _ := m.reportTimes.Load(name)
	reportTime, _ := value.(time.Time)
	return time.Since(reportTime) < diskReportLifetime
}

func (n *node) monitorDisk() error {
	ticker := time.NewTicker(diskCheckInterval)
	defer ticker.Stop()
	for {
		// Without a measurement the last verdict stands.
		if usage, err := n.FS.GetDiskUsage(n.Config.DataDirectory); err == nil {
			n.recordFreeDiskBytes(usage.AvailBytes)
		}
		n.checkCompanyDisks(n.log.Status())
		select {
		case <-n.ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

func (n *node) recordFreeDiskBytes(freeBytes uint64) {
	reserve := n.Config.Storage.GetDiskReserve()
	n.disks.spareBytes.Store(new(int64(freeBytes) - int64(reserve)))
	if freeBytes >= uint64(reserve) {
		if n.disks.ownError.Swap(nil) != nil {
			n.Logger.Info("the disk has room again; accepting writes")
		}
		return
	}
	err := fmt.Errorf(
		"%w: its disk is nearly full: %d MiB are free, and storage.disk_reserve is %d MiB",
		service.ErrUnavailable,
		freeBytes>>20,
		reserve>>20,
	)
	if n.disks.ownError.Swap(&err) == nil {
		n.Logger.Error("refusing writes", "error", err)
	}
}

// checkCompanyDisks reports this node's full disk to its peers. Every node
// stores every write, so all refuse writes unless a majority has room.
func (n *node) checkCompanyDisks(status companylog.Status) {
	isFull := n.disks.ownError.Load() != nil
	var fullNodes []string
	voterCount, writableCount := 0, 0
	for _, member := range status.Members {
		isSelf := member.Name == n.Config.Name
		if isFull && !isSelf {
			n.mesh.Send(member.Name, channelDiskFull, nil)
		}
		if !member.IsVoter {
			continue
		}
		voterCount++
		if isSelf && isFull || n.disks.isPeerFull(member.Name) {
			fullNodes = append(fullNodes, member.Name)
		} else if isSelf || n.mesh.IsConnected(member.Name) {
			writableCount++
		}
	}
	if len(fullNodes) > 0 && 2*writableCount <= voterCount {
		err := fmt.Errorf(
			"%w: no majority of the company's nodes has disk space; the disk is nearly full on %s",
			service.ErrUnavailable,
			strings.Join(fullNodes, ", "),
		)
		n.disks.majorityError.Store(&err)
		return
	}
	n.disks.majorityError.Store(nil)
}

// checkDiskSpace returns an error while writes must be refused for lack of space.
func (n *node) checkDiskSpace() error {
	for _, err := range [...]*error{n.disks.ownError.Load(), n.disks.majorityError.Load()} {
		if err != nil {
			return *err
		}
	}
	return nil
}
