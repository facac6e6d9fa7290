package assembly

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/companylog"
)

// ContactsFileName is an optional file beside the genesis file, with the configuration of a later epoch.
const ContactsFileName = "contacts.json"

// ReadContacts returns nil if there is no contacts file.
func (s *Settings) ReadContacts() (*consortium.Config, error) {
	path := filepath.Join(filepath.Dir(s.Config.GenesisFile), ContactsFileName)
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

// SelectContacts returns the contacts file's configuration if it is later than known, and else known.
func (s *Settings) SelectContacts(known *consortium.Config) (*consortium.Config, error) {
	contacts, err := s.ReadContacts()
	if contacts != nil && contacts.CompareEpochs(known) > 0 {
		return contacts, nil
	}
	return known, err
}

// HasFounder reports whether a founder other than excludedCompany is a member of config.
func (s *Settings) HasFounder(config *consortium.Config, excludedCompany string) bool {
	return slices.ContainsFunc(s.Genesis.Members, func(founder consortium.Member) bool {
		return founder.Name != excludedCompany && config.GetAnyMember(founder.Name) != nil
	})
}

// ListFounders returns the configured peers as the members of a new company log.
func (s *Settings) ListFounders() []companylog.Member {
	var members []companylog.Member
	for _, peer := range s.Config.Peers {
		members = append(members, companylog.Member{Name: peer.Name, Address: peer.Address})
	}
	return members
}
