package membership

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/service"
)

const contactsCheckInterval = time.Second

// Contacts gives the node's connections the addresses and CAs of the other companies.
type Contacts struct {
	Service  *service.Service
	GetAgent AgentFunc
	// SelectContacts returns the configuration in the contacts file if that is later than known, and else known.
	SelectContacts func(known *consortium.Config) (*consortium.Config, error)
	// ConnectToMembers takes the result.
	ConnectToMembers func([]consortium.Member)
	Logger           *slog.Logger

	// plannedConfig is that of the last recovery plan which the company has signed at this node since its start.
	plannedConfig atomic.Pointer[consortium.Config]
}

// SetMembers connects the link to members. A company that is many epochs behind may know only CAs and addresses
// that are out of use, so the contacts file overrides them until the ledger reaches its epoch. The override decides
// only who is asked: what they send is verified against signing keys that descend from the genesis file.
func (c *Contacts) SetMembers(members []consortium.Member) {
	known := c.Service.GetConfig()
	contacts, err := c.SelectContacts(known)
	if contacts != known {
		members = slices.Clone(members)
		for index, member := range members {
			if contact := contacts.GetAnyMember(member.Name); contact != nil {
				members[index] = *contact
			}
		}
	} else if err != nil {
		c.Logger.Error("the contacts file is ignored", "error", err)
	}
	c.ConnectToMembers(c.addPlannedContacts(members))
}

// addPlannedContacts adds the CAs and addresses of a signed recovery plan to members until its epoch starts, because
// the company that applies the plan may use them already. Each company's recovery key has signed them.
func (c *Contacts) addPlannedContacts(members []consortium.Member) []consortium.Member {
	planned := c.plannedConfig.Load()
	if planned == nil || planned.Epoch <= c.Service.GetConfig().Epoch {
		return members
	}
	members = slices.Clone(members)
	for index := range members {
		member := &members[index]
		if contact := planned.GetMember(member.Name); contact != nil {
			member.CACertificates += "\n" + contact.CACertificates
			member.Addresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(member.Addresses, contact.Addresses))))
		}
	}
	return members
}

// Run calls SetMembers until ctx ends: for a change of the company's role, for a new epoch unless the node's agent
// does, and for a new contacts file, which a company that reaches nobody gets without a new epoch or leader.
func (c *Contacts) Run(ctx context.Context) error {
	var followed, followedContacts *consortium.Config
	var wasParticipant bool
	for {
		progress := c.Service.GetProgress()
		config := progress.Keyring.Config
		contacts, _ := c.SelectContacts(config) // SetMembers logs the error.
		if contacts == config {
			contacts = nil
		}
		isParticipant := agent.IsParticipant(config, progress.Company)
		// The agent's call for a new epoch can race with one for the file, so that is repeated.
		isEpochDue := (followed == nil || followed.Epoch != config.Epoch) && (c.GetAgent() == nil || followedContacts != nil)
		isFileNew := contacts != nil && (followedContacts == nil || contacts.CompareEpochs(followedContacts) != 0)
		if isEpochDue || isFileNew || isParticipant != wasParticipant {
			c.SetMembers(config.ListAllMembers())
			followed, followedContacts, wasParticipant = config, contacts, isParticipant
		}
		if !c.Service.WaitForKeyringChange(ctx, progress.Keyring, contactsCheckInterval) {
			return nil
		}
	}
}
