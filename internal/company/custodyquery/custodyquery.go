// Package custodyquery reads custody's state and history from a replica, with the details that its company can decrypt.
package custodyquery

import (
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
)

// maxReadAttemptCount bounds the reads of a container that changes while they wait for the disk.
const maxReadAttemptCount = 8

// Source is the custody contract as one query sees it.
type Source struct {
	custody.HistoryReader
	Query *replica.Query
	state contract.Reader
}

// NewSource returns the Source of query. It is valid until the query ends.
func NewSource(query *replica.Query, opener *groupkey.Opener) *Source {
	progress := query.GetProgress()
	source := &Source{Query: query, state: query.GetState(custody.Name)}
	source.ReadEntry = query.GetEntryFunc(contract.Shared)
	source.Clock = GetClock(&progress)
	source.Open = func(entry *custody.HistoryEntry) error {
		_, err := opener.Open(source.ReadEntry, entry)
		return err
	}
	return source
}

// GetClock returns the earliest commit time of a transaction that is sent now.
func GetClock(progress *replica.Progress) custody.Clock {
	return custody.Clock{Config: progress.Keyring.Config, Time: max(time.Now().UnixMilli(), progress.SharedTime)}
}

// GetContainer implements custody.ContainerFunc. A container consists of several rows, and the shared lane can run
// while one is read from the disk, so a container with rows outside the table is read until two results agree.
func (s *Source) GetContainer(number string) (container custody.Container, found bool, err error) {
	s.Query.GroupReads(func() {
		for range maxReadAttemptCount {
			previousIndex := container.LastIndex
			container, found, err = custody.GetContainer(s.state, number)
			hasOneRow := container.Offer.Index == 0 && len(container.Requests)+len(container.Holds) == 0
			if err == nil && (hasOneRow || container.LastIndex == previousIndex) {
				return
			}
		}
	})
	return container, found, err
}
