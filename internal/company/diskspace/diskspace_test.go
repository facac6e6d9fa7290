package diskspace_test

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/diskspace"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// sizedFS reports freeBytes as its free space.
type sizedFS struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

func (fs sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.freeBytes.Load()}, nil
}

func TestWritesAreRefusedWithAFullDiskOrWithoutAMajorityThatHasSpace(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const reserveBytes = 100 << 20
		var members []companylog.MemberStatus
		monitors, freeBytes := map[string]*diskspace.Monitor{}, map[string]*atomic.Uint64{}
		var isNode3Down atomic.Bool
		for _, name := range []string{"node1", "node2", "node3", "replica"} {
			members = append(members, companylog.MemberStatus{Member: companylog.Member{Name: name}, IsVoter: name != "replica"})
			freeBytes[name] = new(atomic.Uint64)
			freeBytes[name].Store(reserveBytes + 5)
			monitors[name] = &diskspace.Monitor{Options: diskspace.Options{
				NodeName: name, FS: sizedFS{freeBytes: freeBytes[name]}, ReserveBytes: reserveBytes,
				ListMembers: func() []companylog.MemberStatus { return members },
				IsConnected: func(peer string) bool { return peer != "node3" || !isNode3Down.Load() },
				SendReport:  func(peer string) { monitors[peer].HandleReport(name) }, Logger: slog.New(slog.DiscardHandler),
			}}
		}
		for _, monitor := range monitors {
			go func() { assert.NoError(t, monitor.Run(t.Context())) }()
		}
		checkNode1 := func() error {
			time.Sleep(5500 * time.Millisecond)
			return monitors["node1"].CheckSpace()
		}
		freeBytes["node2"].Store(reserveBytes - 1)
		freeBytes["replica"].Store(0)
		require.NoError(t, checkNode1())
		require.EqualValues(t, 5, monitors["node1"].GetSpareBytes())
		require.True(t, monitors["node2"].IsOwnDiskFull())
		require.ErrorContains(t, monitors["node2"].CheckSpace(), "99 MiB are free")

		isNode3Down.Store(true)
		require.ErrorIs(t, checkNode1(), service.ErrUnavailable)
		require.ErrorContains(t, checkNode1(), "nearly full on node2")
		require.False(t, monitors["node1"].IsOwnDiskFull())

		freeBytes["node2"].Store(reserveBytes)
		require.NoError(t, checkNode1())
		require.NoError(t, monitors["node2"].CheckSpace())
	})
}
