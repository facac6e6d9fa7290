package membership

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestContactsFollowEpochsAtOnceAndTheFileUntilItsEpoch(t *testing.T) {
	s := assemblytest.CreateSettings(t, "node1")
	source, _ := assemblytest.OpenService(t, s)
	newConfig := func(epoch uint64, address string) *consortium.Config {
		config := s.Genesis.Clone()
		config.Epoch, config.Members[0].Addresses = epoch, []string{address}
		return config
	}
	virtualtime.RunTest(t, func(t *testing.T) {
		var runner atomic.Pointer[agent.Runner]
		var file atomic.Pointer[consortium.Config]
		addresses := make(chan string, 10)
		contacts := &Contacts{
			Service: source, GetAgent: runner.Load,
			SelectContacts: func(known *consortium.Config) (*consortium.Config, error) {
				if listed := file.Load(); listed != nil && listed.Epoch > known.Epoch {
					return listed, nil
				}
				return known, nil
			},
			ConnectToMembers: func(members []consortium.Member) { addresses <- members[0].Addresses[0] },
		}
		requireCalls := func(delay time.Duration, expected ...string) {
			t.Helper()
			time.Sleep(delay)
			synctest.Wait()
			require.Len(t, addresses, len(expected))
			for _, address := range expected {
				require.Equal(t, address, <-addresses)
			}
		}
		go func() { assert.NoError(t, contacts.Run(t.Context())) }()
		requireCalls(time.Minute, s.Genesis.Members[0].Addresses[0])
		assemblytest.SetConfig(t, source, newConfig(1, "first:1"))
		requireCalls(0, "first:1")

		runner.Store(new(agent.Runner))
		assemblytest.SetConfig(t, source, newConfig(2, "second:1"))
		requireCalls(time.Minute)
		runner.Store(nil) // The agent may have stopped before it saw the epoch.
		requireCalls(contactsCheckInterval, "second:1")

		file.Store(newConfig(4, "listed:1"))
		requireCalls(time.Minute, "listed:1")
		assemblytest.SetConfig(t, source, newConfig(3, "third:1"))
		requireCalls(time.Minute, "listed:1")
		assemblytest.SetConfig(t, source, newConfig(4, "fourth:1"))
		requireCalls(0, "fourth:1")
	})
}
