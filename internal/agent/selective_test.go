package agent_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
)

var selectiveSeedCount = flag.Uint64("selective-seeds", 2, "number of schedules of selective senders")

// selectiveSenders makes two companies send each kind of message to random members only, and suspect every proposer.
type selectiveSenders struct {
	*network
	random *rand.Rand
	liars  []*company
	// recipients holds a bit for each member, by kind of message.
	recipients map[wire.Kind]uint
}

func (s *selectiveSenders) drawRecipients() {
	for _, kind := range []wire.Kind{
		wire.KindBatch, wire.KindAcknowledgement, wire.KindEngine, wire.KindShare, wire.KindOutline,
		wire.KindFetchResponse, wire.KindEcho,
	} {
		masks := []uint{0, 1, s.random.Uint(), s.random.Uint() | s.random.Uint(), ^uint(1), ^uint(0)}
		s.recipients[kind] = masks[s.random.IntN(len(masks))]
	}
}

func (s *selectiveSenders) shouldDeliver(from, to int, message wire.Message) bool {
	if !s.companies[from].isFaulty || s.companies[to].isFaulty {
		return true
	}
	if message.Kind == wire.KindHeartbeat {
		heartbeat, _ := wire.DecodeHeartbeat(message.Body)
		heartbeat.SuspectsProposer = true
		copy(message.Body, heartbeat.Encode())
	}
	mask, isSelective := s.recipients[message.Kind]
	return !isSelective || mask&(1<<to) != 0
}

func TestSelectiveSendersNeitherStallNorFrameTheProposer(t *testing.T) {
	for seed := range *selectiveSeedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runOnThreeContinents(t, 400_000, func(t *testing.T, n *network) {
				s := &selectiveSenders{
					network:    n,
					random:     rand.New(rand.NewPCG(seed, 0)),
					recipients: map[wire.Kind]uint{},
				}
				for _, offset := range s.random.Perm(6)[:2] {
					s.liars = append(s.liars, n.companies[2+offset])
					n.companies[2+offset].isFaulty = true
				}
				n.filter = s.shouldDeliver
				for round := range 40 {
					if round%10 == 0 {
						s.drawRecipients()
					}
					for _, liar := range s.liars {
						liar.submitPayloads(liar.makeHandoffs([]int{1, 1, 1, 100, 450, 3000}[s.random.IntN(6)])...)
					}
					n.runLoad(300*time.Millisecond, 300*time.Millisecond, 1, 8)
				}
				n.runFor(1500 * time.Millisecond)
				n.requireView(0)
				require.Empty(t, n.companies[8].pending)
				require.Less(t, n.takeMaxLatency(), 1500*time.Millisecond)
			})
		})
	}
}
