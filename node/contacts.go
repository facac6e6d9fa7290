package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// contactsFileName is an optional file beside the genesis file, with the configuration of a later epoch.
const contactsFileName = "contacts.json"

// setLinkMembers connects the link to members. A company that is many epochs behind may know only CAs and addresses
// that are out of use, so the contacts file overrides them until the ledger reaches its epoch. The override decides
// only who is asked: what they send is verified against signing keys that descend from the genesis file.
func (n *node) setLinkMembers(members []consortium.Member) {
	contacts, err := n.readContacts()
	if contacts != nil && contacts.Epoch > n.service.GetProgress().Keyring.Config.Epoch {
		members = slices.Clone(members)
		for index, member := range members {
			if contact := contacts.GetAnyMember(member.Name); contact != nil {
				members[index] = *contact
			}
		}
	} else if err != nil {
		n.logger.Error("the contacts file is ignored", "error", err)
	}
	n.link.SetMembers(members)
}

// readContacts returns nil if there is no contacts file.
func (s *settings) readContacts() (*consortium.Config, error) {
	path := filepath.Join(filepath.Dir(s.config.GenesisFile), contactsFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	contacts, err := consortium.ParseConfig(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return contacts, nil
}
