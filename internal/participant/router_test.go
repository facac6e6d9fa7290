package participant

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/ledger"
)

// eventRecorder lists the connects and disconnects that reach an agent.
type eventRecorder struct {
	transport.LinkHandler
	events []string
}

func (r *eventRecorder) HandleConnect(company string)    { r.events = append(r.events, "+"+company) }
func (r *eventRecorder) HandleDisconnect(company string) { r.events = append(r.events, "-"+company) }

func TestCompanyIsDisconnectedOnlyOnceBothPathsAre(t *testing.T) {
	recorder, mutex, linked, dialed := new(eventRecorder), new(sync.Mutex), map[string]bool{}, map[string]bool{}
	link, dialer := pathHandler{recorder, mutex, linked, dialed}, pathHandler{recorder, mutex, dialed, linked}
	link.HandleConnect("port1")
	dialer.HandleConnect("port1")
	link.HandleDisconnect("port1") // The agent must resend what the link may have lost.
	dialer.HandleDisconnect("port1")
	require.Equal(t, []string{"+port1", "+port1", "+port1", "-port1"}, recorder.events)
}

func TestDemotedVoterServesALinkCallerOnlyTheEpochsOfBoth(t *testing.T) {
	source, _ := assemblytest.OpenService(t, assemblytest.CreateSettings(t, "node1"))
	lastEpochs := map[string]uint64{"demoted": 5, "earlier": 3, "later": 8}
	router := &Router{Options: Options{
		Company: "demoted", Service: source, FindLastCheckpoint: func(company string) (ledger.Checkpoint, bool) {
			epoch, found := lastEpochs[company]
			return ledger.Checkpoint{Epoch: epoch}, found
		},
	}}
	// carrier1 is a voter. The epoch 0 means that the peer has no last checkpoint.
	for peer, expectedEpoch := range map[string]uint64{
		"carrier1/link": 5, "earlier/link": 3, "later/link": 5, "unknown/link": 0, "later": 8, "carrier1": 0,
	} {
		last, found := router.FindServedCheckpoint(peer)
		require.Equal(t, expectedEpoch, last.Epoch, peer)
		require.Equal(t, expectedEpoch != 0, found, peer)
	}
}
