package transport

import (
	"errors"
	"maps"

	"github.com/nerova-freight/ledger/consortium"
)

// supersededError refuses a leader because only another restore of its company has the approved signing key.
type supersededError struct {
	error
	// isLocal reports that this node is the refused one.
	isLocal bool
}

func isLocallySuperseded(refusal error) bool {
	superseded, _ := errors.AsType[supersededError](refusal)
	return superseded.isLocal
}

// CountSupersededRefusals returns the number of voting members of config that refuse this node for another restore of
// its company.
func (l *Link) CountSupersededRefusals(config *consortium.Config) (memberCount int) {
	for index := range config.Members {
		company := config.Members[index].Name
		if isLocallySuperseded(l.GetRefusal(company)) && l.pool.Load().getConnection(company) == nil {
			memberCount++
		}
	}
	return memberCount
}

// CountConnections returns the number of voting members of config to which this node has a link.
func (l *Link) CountConnections(config *consortium.Config) (memberCount int) {
	for index := range config.Members {
		if l.pool.Load().getConnection(config.Members[index].Name) != nil {
			memberCount++
		}
	}
	return memberCount
}

// clearSupersededRefusals is called for a new epoch, which may have approved this node's restore.
func (e *endpoint) clearSupersededRefusals() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	maps.DeleteFunc(e.refusals, func(_ string, entry refusal) bool { return isLocallySuperseded(entry.err) })
}
