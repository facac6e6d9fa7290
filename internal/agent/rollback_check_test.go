package agent_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestRestartedCompanySendsNoSignatureUntilItHasRuledOutARollback(t *testing.T) {
	const checkedSlot, timeout = 5, 10 * time.Second
	current := wire.Heartbeat{CertifiedSlot: checkedSlot}
	ahead := wire.Heartbeat{CertifiedSlot: checkedSlot + 1}
	holder := wire.Heartbeat{CertifiedSlot: checkedSlot, HeldBatchNumbers: ledger.BatchNumbers{1}}
	controlHolder := wire.Heartbeat{
		CertifiedSlot: checkedSlot, HeldBatchNumbers: ledger.BatchNumbers{0, ledger.ControlSequence.GetBase() + 1},
	}
	for name, test := range map[string]struct {
		heartbeats    []wire.Heartbeat
		expectedDelay time.Duration
	}{
		"all agree":                   {[]wire.Heartbeat{current, current, current}, 0},
		"one claims to hold a batch":  {[]wire.Heartbeat{current, current, holder}, 2 * time.Second},
		"one is silent":               {[]wire.Heartbeat{current, current}, 2 * time.Second},
		"one claims a slot":           {[]wire.Heartbeat{current, current, ahead}, 2 * time.Second},
		"two are ahead":               {[]wire.Heartbeat{current, ahead, ahead}, timeout},
		"two hold an unapplied batch": {[]wire.Heartbeat{current, holder, holder}, timeout},
		"two hold a control batch":    {[]wire.Heartbeat{current, controlHolder, controlHolder}, timeout},
		"no quorum answers":           {[]wire.Heartbeat{current}, timeout},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				var hasSigned atomic.Bool
				runner, _ := startRunnerWithCheck(t, nil, func(_ string, _ link.Class, frame []byte) {
					messages, _ := wire.DecodeFrame(frame)
					for _, message := range messages {
						if message.Kind == wire.KindBatch || message.Kind == wire.KindEngine {
							hasSigned.Store(true)
						}
					}
				}, nil, 0, func() uint64 { return checkedSlot })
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

func TestRestartedCompanyFindsItsLostBatchAtOneMember(t *testing.T) {
	genesis := consortiumtest.New("pbft", 4, 1)
	for name, test := range map[string]struct {
		signerIndex int
		// created is the anchor of the company's batch 1, unless it is zero. That of the member's is {1}.
		created ledger.Hash
		isLost  bool
	}{
		"the log has no such number": {0, ledger.Hash{}, true},
		"the log has a rival":        {0, ledger.Hash{2}, true},
		"the log has the batch":      {0, ledger.Hash{1}, false},
		"the batch is forged":        {3, ledger.Hash{}, false},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				batch := ledger.Batch{BatchHeader: ledger.BatchHeader{Origin: "company0", Number: 1}}
				created := batch
				batch.Anchor, created.Anchor = ledger.Hash{1}, test.created
				batch.Signature = genesis.Signers[test.signerIndex].Sign(batch.ComputeStatement(genesis.Config))
				references := wire.EncodeReferences(genesis.Config,
					[]wire.BatchReference{wire.NewBatchReference(genesis.Config, 0, &batch, batch.ComputeDigest())})
				var isRequested atomic.Bool
				runner, _ := startRunnerWithCheck(t, nil, func(company string, _ link.Class, frame []byte) {
					messages, _ := wire.DecodeFrame(frame)
					for _, message := range messages {
						if message.Kind == wire.KindBatchRequest && company == "company3" {
							isRequested.Store(true)
						}
					}
				}, nil, 0, func() uint64 { return 0 })
				deliverMessage := func(kind wire.Kind, body []byte) {
					runner.HandleMessage("company3", link.Control, wire.EncodeFrame([]wire.Message{{Kind: kind, Body: body}}))
					time.Sleep(time.Second)
				}
				if test.created != (ledger.Hash{}) {
					runner.HandleEvents(agentlog.BatchCreated{Batch: created})
				}
				runner.HandleConnect("company3")
				deliverMessage(wire.KindHeartbeat, wire.Heartbeat{HeldBatchNumbers: ledger.BatchNumbers{1}}.Encode())
				deliverMessage(wire.KindAcknowledgement, references)
				require.Equal(t, batch.Anchor != created.Anchor, isRequested.Load())
				deliverMessage(wire.KindBatch, ledger.AppendBatch(nil, batch))
				require.Equal(t, test.isLost, runner.GetStatus().LostBatchNumber == 1)
			})
		})
	}
}

// The only intact company is ahead, and can prove the slots of an epoch only once the restarted company is in it.
func TestRestartedCompanyWaitsForAllMembersAgainInTheNextEpoch(t *testing.T) {
	for _, catchUpTime := range []time.Duration{time.Second, 3 * time.Second} {
		t.Run(catchUpTime.String(), func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				var hasSigned atomic.Bool
				runner, _ := startRunnerWithCheck(t, nil, func(_ string, _ link.Class, frame []byte) {
					messages, _ := wire.DecodeFrame(frame)
					for _, message := range messages {
						if message.Kind == wire.KindBatch || message.Kind == wire.KindEngine {
							hasSigned.Store(true)
						}
					}
				}, nil, 0, func() uint64 { return 0 })
				next := *consortiumtest.New("pbft", 4, 1).Config
				next.Epoch = 1
				runner.HandleEvents(agentlog.SlotApplied{NextConfig: &next})
				for index, certifiedSlot := range []uint64{0, 0, 9} {
					sender := fmt.Sprint("company", index+1)
					runner.HandleConnect(sender)
					runner.HandleMessage(sender, link.Control, wire.EncodeFrame([]wire.Message{
						{Kind: wire.KindHeartbeat, Epoch: 1, Body: wire.Heartbeat{CertifiedSlot: certifiedSlot}.Encode()},
					}))
				}
				time.Sleep(catchUpTime)
				runner.HandleEvents(agentlog.EpochStarted{Snapshot: agentlog.Snapshot{Config: &next}},
					agentlog.BatchCreated{Batch: ledger.Batch{BatchHeader: ledger.BatchHeader{Origin: "company0", Number: 1}}})
				time.Sleep(1900 * time.Millisecond)
				require.False(t, hasSigned.Load())
				time.Sleep(200 * time.Millisecond)
				require.True(t, hasSigned.Load())
			})
		})
	}
}
