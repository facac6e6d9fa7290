// Package membership keeps track of who belongs to a company and to its consortium, while a node runs.
//
// For the company's nodes, CheckPeersAreNew precedes their founding, Removals checks that a node can go, Revocations
// refuses those that have gone, and Generation follows the approval of a restore. For the consortium, Keys selects the
// signing keys, Readiness signs for an approved change, Contacts and FormerMembers tell the link whom to accept, and
// Recovery takes part in an offline recovery.
package membership

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/companylog"
)

// pollInterval separates two reads of a state that signals no change.
const pollInterval = 250 * time.Millisecond

// AgentFunc returns the company's agent, or nil unless the node leads.
type AgentFunc = func() *agent.Runner

// Log is the part of a companylog.Log that changes nothing.
type Log interface {
	Status() companylog.Status
	ReadIndex(ctx context.Context) (uint64, error)
}
