package node

import (
	"context"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/membership"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/storage"
)

// openRevocations precedes the parts that store or consult the list.
func (n *node) openRevocations() {
	n.revocations = membership.LoadRevocations(membership.RevocationOptions{
		Config: n.Config, FS: n.FS, Directory: n.GetStorageDirectory(), Service: n.service, Mesh: n.mesh, Logger: n.Logger,
		GetLogStatus: func() companylog.Status { return n.log.Status() },
		IsSuperseded: func() bool { return n.generation.IsSuperseded() },
	})
}

// openMembership follows openRouter.
func (n *node) openMembership(credentials *pki.Credentials) (err error) {
	membership.ServeFounders(n.mesh, n.log)
	n.keys = &membership.Keys{
		Config: n.Config, Service: n.service, Replica: n.replica, ListRetiredKeys: n.revocations.ListRetiredKeys,
		Logger: n.Logger,
	}
	n.contacts = &membership.Contacts{
		Service: n.service, GetAgent: n.agent.Load, SelectContacts: n.SelectContacts, ConnectToMembers: n.router.SetMembers,
		Logger: n.Logger,
	}
	n.readiness = membership.NewReadiness(n.ctx, membership.ReadinessOptions{
		NodeName: n.Config.Name, Contracts: n.Extensions.ListContracts(), Credentials: credentials, Service: n.service,
		Log: n.log, Keys: n.keys, GetAgent: n.agent.Load, Companies: n.router, Mesh: n.mesh,
		DialOptions: n.GetTransportOptions(credentials), AcceptProbes: n.link.SetMembers, Logger: n.Logger,
		GetRuleVersions: func(name string) (supported identity.Range, isConnected bool) {
			supported, isConnected = n.mesh.GetPeerVersions(name)[sharedRulesName]
			return supported, isConnected
		},
	})
	n.recovery = &membership.Recovery{
		Service: n.service, Log: n.log, Chain: replica.SharedChain{Replica: n.replica}, Link: n.link, Keys: n.keys,
		Contacts: n.contacts, GetAgent: n.agent.Load,
	}
	n.link.HandleRecoveryQueries(n.recovery.EncodeRecoveries)
	n.generation, err = membership.OpenGeneration(membership.GenerationOptions{
		Config: n.Config, FS: n.FS, StorageDirectory: n.GetStorageDirectory(), Service: n.service, Log: n.log, Mesh: n.mesh,
		MinimumEpochChannel: channelMinimumEpoch, RollbackRuledOutChannel: channelRollbackRuledOut,
		Link: n.link, Keys: n.keys, GetAgent: n.agent.Load, ProposeRecord: n.pipeline.ProposeRecord,
		FlushUpTo: n.stateMachine.flushUpTo, WriteRestoreID: n.WriteRestoreID, Logger: n.Logger,
	})
	return err
}

func (n *node) newRemovals() *membership.Removals {
	return membership.NewRemovals(n.ctx, membership.RemovalOptions{
		NodeName: n.Config.Name, Log: n.log, Mesh: n.mesh, CommitRemoval: n.log.RemoveNode,
		UseLedger: func(ctx context.Context, use func(context.Context, catchup.Ledger) error) error {
			return n.stateMachine.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) error {
				return use(ctx, catchup.Ledger{Storage: opened, History: n.history.GetChain()})
			})
		},
	})
}
