package node

import (
	"strings"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/identity"
)

// privateContractPrefix starts the name of a private contract in the versions that a company's nodes exchange.
const privateContractPrefix = "private-contract/"

// maxContractVersion ends the search for the newest version of a contract.
const maxContractVersion = 10_000

// addPrivateVersions adds the custom private contracts to versions.
func (s *settings) addPrivateVersions(versions identity.Versions) identity.Versions {
	for _, name := range s.Contracts.ListCustomNames(contract.Private) {
		newest := 0
		for newest < maxContractVersion && contract.SupportsVersion(s.Contracts[name], newest+1) {
			newest++
		}
		versions[privateContractPrefix+name] = identity.Range{Min: 1, Max: uint64(newest)}
	}
	return versions
}

// findCommonRules returns the latest apply rules, which the protocol version implies, and the newest version of each
// private contract that every member of the company supports. A member that is not connected supports none.
func (n *node) findCommonRules() replica.Rules {
	if n.faults != nil && n.faults.SkipsActivation() {
		return replica.Rules{}
	}
	common := replica.Rules{Version: replica.LatestRuleVersion, Contracts: map[string]int{}}
	for name, supported := range n.addPrivateVersions(identity.Versions{}) {
		for _, member := range n.log.Status().Members {
			if member.Name != n.Config.Name {
				supported.Max = supported.FindHighestCommon(n.mesh.GetPeerVersions(member.Name)[name])
			}
		}
		common.Contracts[strings.TrimPrefix(name, privateContractPrefix)] = int(supported.Max)
	}
	return common
}
