package localtest

import (
	"flag"
	"testing"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/consensus/local/paxos"
	"github.com/nerova-freight/ledger/consensus/local/raft"
)

var extraSeedCount = flag.Uint64("extra-seeds", 0, "number of further random executions for each engine")

var factories = []local.Factory{raft.Factory, paxos.Factory}

func TestEnginesConform(t *testing.T) {
	for _, factory := range factories {
		t.Run(factory.Name, func(t *testing.T) {
			t.Parallel()
			Run(t, factory)
			for seed := range *extraSeedCount {
				if err := CheckSeed(factory, DefaultSeedCount+seed); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

// forgetfulHost drops every hard state that the engine saves a vote in.
type forgetfulHost struct{ local.Host }

func (h forgetfulHost) SaveHardState(state local.HardState) {
	h.Host.SaveHardState(local.HardState{Term: state.Term})
}

// eagerHost sends replies before the writes that they report are durable.
type eagerHost struct{ *replica }

func (h eagerHost) Send(message local.Message) {
	h.replica.Send(message)
	for _, held := range h.heldPackets {
		h.cluster.sendPacket(held)
	}
	h.heldPackets = nil
}

// jointIgnoringEngine leaves the outgoing voters out of its quorums.
type jointIgnoringEngine struct{ local.Engine }

func (e jointIgnoringEngine) SetMembership(membership local.Membership) {
	e.Engine.SetMembership(local.Membership{Voters: membership.Voters, Learners: membership.Learners})
}

// silentEngine never retransmits.
type silentEngine struct{ local.Engine }

func (silentEngine) Retransmit(local.ReplicaID) {}

func TestRandomExecutionsDetectPlantedBugs(t *testing.T) {
	wrapHost := func(wrap func(local.Host) local.Host) func(*local.Factory) {
		return func(factory *local.Factory) {
			factory.New = func(config local.Config) (local.Engine, error) {
				config.Host = wrap(config.Host)
				return paxos.Factory.New(config)
			}
		}
	}
	wrapEngine := func(wrap func(local.Engine) local.Engine) func(*local.Factory) {
		return func(factory *local.Factory) {
			factory.New = func(config local.Config) (local.Engine, error) {
				engine, err := paxos.Factory.New(config)
				return wrap(engine), err
			}
		}
	}
	for name, plantBug := range map[string]func(*local.Factory){
		"VoteIsNotSaved":    wrapHost(func(host local.Host) local.Host { return forgetfulHost{host} }),
		"ReplyPrecedesSync": wrapHost(func(host local.Host) local.Host { return eagerHost{host.(*replica)} }),
		"JointQuorumIsIgnored": wrapEngine(func(engine local.Engine) local.Engine {
			return jointIgnoringEngine{engine}
		}),
		"NothingIsRetransmitted": wrapEngine(func(engine local.Engine) local.Engine { return silentEngine{engine} }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			factory := paxos.Factory
			plantBug(&factory)
			for seed := range uint64(DefaultSeedCount) {
				if err := CheckSeed(factory, seed); err != nil {
					t.Log(err)
					return
				}
			}
			t.Fatalf("none of %d seeds detects the bug", DefaultSeedCount)
		})
	}
}
