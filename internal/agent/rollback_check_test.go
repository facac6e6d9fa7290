package agent_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/ledger"
)

func TestRestartedCompanySendsNoSignatureUntilItHasRuledOutARollback(t *testing.T) {
	const checkedSlot, timeout = 5, 10 * time.Second
	current := wire.Heartbeat{CertifiedSlot: checkedSlot}
	ahead := wire.Heartbeat{CertifiedSlot: checkedSlot + 1}
	holder := wire.Heartbeat{CertifiedSlot: checkedSlot, HeldBatchNumber: 1}
	for name, test := range map[string]struct {
		heartbeats    []wire.Heartbeat
		expectedDelay time.Duration
	}{
		"all agree":                   {[]wire.Heartbeat{current, current, current}, 0},
		"one claims to hold a batch":  {[]wire.Heartbeat{current, current, holder}, 0},
		"one is silent":               {[]wire.Heartbeat{current, current}, 2 * time.Second},
		"one claims a slot":           {[]wire.Heartbeat{current, current, ahead}, 2 * time.Second},
		"two are ahead":               {[]wire.Heartbeat{current, ahead, ahead}, timeout},
		"two hold an unapplied batch": {[]wire.Heartbeat{current, holder, holder}, timeout},
		"no quorum answers":           {[]wire.Heartbeat{current}, timeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var hasSigned atomic.Bool
				runner, _ := startRunnerWithCheck(t, nil, func(_ string, _ link.Class, frame []byte) {
					messages, _ := wire.DecodeFrame(frame)
					for _, message := range messages {
						if message.Kind == wire.KindBatch || message.Kind == wire.KindEngine {
							hasSigned.Store(true)
						}
					}
				}, func() uint64 { return checkedSlot })
				runner.HandleEvents(agentlog.BatchCreated{Batch: ledger.Batch{
					BatchHeader: ledger.BatchHeader{Origin: "company0", Number: 1},
				}})
				for index, heartbeat := range test.heartbeats {
					sender := fmt.Sprint("company", index+1)
					runner.HandleConnect(sender)
					runner.HandleMessage(sender, link.Control,
						wire.EncodeFrame([]wire.Message{{Kind: wire.KindHeartbeat, Body: heartbeat.Encode()}}))
				}
				start := time.Now()
				for !hasSigned.Load() && time.Since(start) < timeout {
					time.Sleep(time.Millisecond)
				}
				require.Equal(t, test.expectedDelay, time.Since(start).Round(100*time.Millisecond))
			})
		})
	}
}
