package agent_test

import (
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// startRunner runs the agent of company 0 on a log that accepts every record
// and applies nothing. It returns the runner and a function that stops it.
func startRunner(
	t *testing.T, interceptor agent.Interceptor, send func(company string, class link.Class, frame []byte),
) (*agent.Runner, func()) {
	return startRunnerWithChain(t, interceptor, send, nil, 0)
}

func startRunnerWithChain(
	t *testing.T, interceptor agent.Interceptor, send func(company string, class link.Class, frame []byte),
	shared agent.Chain, sharedSize uint64,
) (*agent.Runner, func()) {
	return startRunnerWithCheck(t, interceptor, send, shared, sharedSize, nil)
}

func startRunnerWithCheck(
	t *testing.T, interceptor agent.Interceptor, send func(company string, class link.Class, frame []byte),
	shared agent.Chain, sharedSize uint64, getCheckedSlot func() uint64,
) (*agent.Runner, func()) {
	genesis := consortiumtest.New("pbft", 4, 1)
	var runner *agent.Runner
	runner = agent.NewRunner(agent.RunnerOptions{
		Options: agent.Options{
			ID: genesis.ID, Company: "company0", GetCheckedSlot: getCheckedSlot,
			GetKeys: func(*consortium.Config) []ed25519.PrivateKey { return genesis.Keys[:1] },
			Engines: engines, Interceptor: interceptor,
		},
		Send:             send,
		Chain:            shared,
		SetBatchInterval: func(time.Duration) {},
		SetMembers:       func([]consortium.Member) {},
		Propose: func(data []byte) {
			if record, _ := agentlog.DecodeRecord(data); record.Barrier == 0 {
				runner.HandleEvents(
					agentlog.BarrierApplied{
						Nonce:    record.Nonce,
						Barrier:  1,
						Snapshot: agentlog.Snapshot{Config: genesis.Config, Applied: ledger.Checkpoint{Size: sharedSize}},
					},
				)
			} else {
				runner.HandleEvents(
					agentlog.RecordApplied{Nonce: record.Nonce, Sequence: record.Sequence, IsAccepted: true},
				)
			}
		},
	})
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- runner.Run(ctx) }()
	stop := sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stop)
	synctest.Wait()
	return runner, stop
}

func TestRunnerSendsHeartbeatsAndPublishesStatus(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		sent := make(chan string, 100)
		runner, _ := startRunner(t, nil, func(company string, _ link.Class, _ []byte) { sent <- company })
		start := time.Now()
		runner.HandleConnect("company2")
		for range 6 {
			require.Equal(t, "company2", <-sent)
		}
		require.Equal(t, time.Second, time.Since(start))
		require.Contains(
			t,
			runner.GetStatus().StallCause,
			"company1, company2, company3",
			"company2 is connected, but silent",
		)
	})
}

func TestRunnerBlocksOnlyTheSuspendedCompany(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		runner, stop := startRunner(t, nil, func(string, link.Class, []byte) {})
		measureDelay := func(company string) time.Duration {
			start := time.Now()
			runner.HandleMessage(company, 0, make([]byte, 1<<20))
			synctest.Wait()
			return time.Since(start)
		}
		require.Zero(t, measureDelay("company1"))
		require.Zero(t, measureDelay("company2"))
		require.Zero(t, measureDelay("company1"), "this frame fills the inbox")
		require.Equal(t, time.Second, measureDelay("company1"))
		stop()
		require.Zero(t, measureDelay("company1"), "a stopped runner blocks nobody")
	})
}

// hungChain counts its reads, none of which ends.
type hungChain struct {
	agent.Chain
	readCount atomic.Int64
}

func (c *hungChain) Read(ctx context.Context, _, _ uint64, _ func(uint64, []byte) error) error {
	c.readCount.Add(1)
	<-ctx.Done()
	return ctx.Err()
}

func TestHungReadDelaysNoOtherCompany(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		shared := &hungChain{}
		runner, _ := startRunnerWithChain(t, nil, func(string, link.Class, []byte) {}, shared, 1)
		request := wire.Message{Kind: wire.KindFetchRequest, Body: wire.FetchRequest{End: 1, TreeSize: 1}.Encode()}
		for _, company := range []string{"company1", "company2", "company3"} {
			runner.HandleMessage(company, link.Control, wire.EncodeFrame([]wire.Message{request}))
		}
		synctest.Wait()
		require.EqualValues(t, 3, shared.readCount.Load())
	})
}

// costlySender makes each message of company 1 take costlyMessageTime.
type costlySender struct{ messageCount atomic.Int64 }

const costlyMessageTime = 20 * time.Millisecond

func (s *costlySender) Admit(_ agent.Environment, from int, _ wire.Message) bool {
	if from == 1 {
		s.messageCount.Add(1)
		time.Sleep(costlyMessageTime)
	}
	return true
}

func (*costlySender) Rewrite(_ agent.Environment, _ int, messages []wire.Message) ([]wire.Message, time.Duration) {
	return messages, 0
}

func TestCostlySenderGetsOnlyItsShareOfTimeAndIsNamed(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		sender, echoes := &costlySender{}, make(chan struct{}, 1)
		runner, _ := startRunner(t, sender, func(company string, _ link.Class, frame []byte) {
			messages, _ := wire.DecodeFrame(frame)
			if company == "company2" && messages[0].Kind == wire.KindEcho {
				echoes <- struct{}{}
			}
		})
		heartbeat := wire.EncodeFrame([]wire.Message{{Kind: wire.KindHeartbeat, Body: wire.Heartbeat{}.Encode()}})
		runner.HandleConnect("company1")
		runner.HandleConnect("company2")
		for class := range link.Class(link.ClassCount) {
			go func() {
				for t.Context().Err() == nil {
					runner.HandleMessage("company1", class, heartbeat)
				}
			}()
		}
		start := time.Now()
		for range 100 {
			sentAt := time.Now()
			runner.HandleMessage("company2", link.Control, heartbeat)
			<-echoes
			require.LessOrEqual(t, time.Since(sentAt), 2*link.ClassCount*costlyMessageTime)
			time.Sleep(100 * time.Millisecond)
		}
		share := float64(sender.messageCount.Load()) * costlyMessageTime.Seconds() / time.Since(start).Seconds()
		require.InDelta(t, 1.0/3, share, 0.02)
		companies := runner.GetStatus().Companies
		require.True(t, companies[1].IsThrottled)
		require.False(t, companies[2].IsThrottled)
	})
}
