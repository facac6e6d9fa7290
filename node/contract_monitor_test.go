package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestFirstCheckFindsAHungPrivateContract(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		monitor := newContractMonitor(slog.New(slog.DiscardHandler))
		monitor.EnterContract("booking")
		time.Sleep(hangTimeout)
		require.ErrorContains(t, monitor.checkProgress(), "booking has not returned")
		monitor.LeaveContract()
		monitor.EnterContract("booking")
		require.NoError(t, monitor.checkProgress())
	})
}
