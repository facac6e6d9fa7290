package node

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const contactsCheckInterval = time.Second

// setLinkMembers connects the link to members. A company that is many epochs behind may know only CAs and addresses
// that are out of use, so the contacts file overrides them until the ledger reaches its epoch. The override decides
// only who is asked: what they send is verified against signing keys that descend from the genesis file.
func (n *node) setLinkMembers(members []consortium.Member) {
	contacts, err := n.ReadContacts()
	if contacts != nil && contacts.CompareEpochs(n.getConsortiumConfig()) > 0 {
		members = slices.Clone(members)
		for index, member := range members {
			if contact := contacts.GetAnyMember(member.Name); contact != nil {
				members[index] = *contact
			}
		}
	} else if err != nil {
		n.Logger.Error("the contacts file is ignored", "error", err)
	}
	n.connectToMembers(n.addPlannedContacts(members))
}

// addPlannedContacts adds the CAs and addresses of a signed recovery plan to members until its epoch starts, because
// the company that applies the plan may use them already. Each company's recovery key has signed them.
func (n *node) addPlannedContacts(members []consortium.Member) []consortium.Member {
	planned := n.plannedConfig.Load()
	if planned == nil || planned.Epoch <= n.service.GetProgress().Keyring.Config.Epoch {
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

// followContacts applies a new contacts file, which a company that reaches nobody gets without a new epoch or leader.
func (n *node) followContacts() error {
	var followedEpoch uint64
	followedContacts := n.Genesis
	for timing.WaitForTick(n.ctx, contactsCheckInterval) {
		config := n.service.GetProgress().Keyring.Config
		contacts, _ := n.ReadContacts() // setLinkMembers logs the error at the start.
		// A call that raced with a new epoch is repeated.
		if contacts != nil && (contacts.CompareEpochs(followedContacts) != 0 || config.Epoch != followedEpoch) {
			n.setLinkMembers(config.ListAllMembers())
			followedContacts, followedEpoch = contacts, config.Epoch
		}
	}
	return nil
}
