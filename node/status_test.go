package node

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
)

func TestFailedQueryOfTheLeadersReportIsAWarningAndNoStall(t *testing.T) {
	cached := &statusReporter{leader: "node1", err: os.ErrDeadlineExceeded, fetchTime: time.Now().Add(time.Hour)}
	report, warnings := cached.selectReport(t.Context(),
		companylog.Status{Leader: "node1", Role: companylog.RoleFollower}, &nerovav1.NodeStatus{})
	require.Empty(t, report.GetStallReason())
	require.Equal(t, []string{"leader node1 does not answer the query for its status: i/o timeout"}, warnings)
}

func TestTransferDescriptionRevealsNoSize(t *testing.T) {
	require.Equal(t, "25% done, about 3s left",
		describeTransfer(catchup.Progress{DoneBytes: 1 << 30, TotalBytes: 4 << 30, TimeLeft: 3 * time.Second}))
	require.Equal(t, "0% done", describeTransfer(catchup.Progress{}))
}
