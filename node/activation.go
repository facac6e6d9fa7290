package node

import (
	"strings"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/identity"
)

// Names in the versions that a company's nodes exchange.
const (
	companyRulesName      = "company-rules"
	privateContractPrefix = "private-contract/"
)

// maxContractVersion ends the search for the newest version of a contract.
const maxContractVersion = 10_000

// addPrivateVersions adds the company's rules and the custom private contracts to versions.
func (s *settings) addPrivateVersions(versions identity.Versions) identity.Versions {
	versions[companyRulesName] = identity.Range{Min: 1, Max: replica.LatestRuleVersion}
	for _, name := range s.Contracts.ListCustomNames(contract.Private) {
		newest := 0
		for newest < maxContractVersion && contract.SupportsVersion(s.Contracts[name], newest+1) {
			newest++
		}
		versions[privateContractPrefix+name] = identity.Range{Min: 1, Max: uint64(newest)}
	}
	return versions
}

// findCommonRules returns the newest versions that every member of the company supports. A member that is not
// connected supports none.
func (n *node) findCommonRules() replica.Rules {
	common, members := replica.Rules{Contracts: map[string]int{}}, n.log.Status().Members
	for name, supported := range n.addPrivateVersions(identity.Versions{}) {
		for _, member := range members {
			if member.Name != n.Config.Name {
				supported.Max = supported.FindHighestCommon(n.mesh.GetPeerVersions(member.Name)[name])
			}
		}
		if contractName, isContract := strings.CutPrefix(name, privateContractPrefix); isContract {
			common.Contracts[contractName] = int(supported.Max)
		} else {
			common.Version = int(supported.Max)
		}
	}
	return common
}
