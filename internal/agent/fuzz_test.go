package agent_test

import (
	"testing"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent/wire"
)

// FuzzFaultyCompany lets the proposer send the others any message, in the middle
// of a slot and of a fetch. They must still settle on one chain.
func FuzzFaultyCompany(f *testing.F) {
	runScenario := func(t testing.TB, filter func(int, int, wire.Message) bool, inject func(*network)) {
		n := newNetwork(t, consortiumtest.New("pbft", 4, 1))
		n.filter = filter
		n.companies[0].isFaulty = true
		n.companies[3].setCutOff(true)
		n.companies[1].submit(3)
		n.runFor(100 * time.Millisecond)
		n.companies[3].setCutOff(false)
		n.companies[2].submit(1)
		for range 8 {
			n.runFor(5 * time.Millisecond)
			inject(n)
		}
		n.requireSettled(10 * time.Second)
		n.checkChains()
	}
	isSeeded := map[string]bool{}
	runScenario(f, func(from, _ int, message wire.Message) bool {
		if key := string(
			append([]byte{byte(message.Kind)}, message.Body[:2]...),
		); (from == 0 || message.Kind != wire.KindEngine) &&
			!isSeeded[key] {
			isSeeded[key] = true
			f.Add(byte(message.Kind), message.Body)
		}
		return true
	}, func(*network) {})
	f.Add(byte(wire.KindEvidence), consortium.Evidence{Company: "company1", OtherDigest: consortium.Hash{1}}.Encode())
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		runScenario(t, nil, func(n *network) {
			for to := 1; to < len(n.companies); to++ {
				n.companies[0].injectMessage(to, wire.Kind(kind), body)
			}
		})
	})
}
