package node

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstCheckFindsAHungPrivateContract(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := newContractMonitor(slog.New(slog.DiscardHandler))
		monitor.EnterContract("booking")
		time.Sleep(hangTimeout)
		require.ErrorContains(t, monitor.checkProgress(), "booking has not returned")
		monitor.LeaveContract()
		monitor.EnterContract("booking")
		require.NoError(t, monitor.checkProgress())
	})
}
