package server

import (
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// disclosureIdleTime is how long a company must queue no disclosure before its removal is approved. A company that is
// still writing has none pending at some moments, but would have some at its removal.
const disclosureIdleTime = time.Second

// checkDisclosuresSent refuses the removal of companies while one of them has yet to send an automatic disclosure. No
// other member may have that key, and a removed company cannot send it.
func (a *ledgerAPI) checkDisclosuresSent(ctx context.Context, companies []string) error {
	lastIndexes := map[string]uint64{}
	err := a.queryCurrentState(ctx, "the pending disclosures", func(query *replica.Query) error {
		for _, company := range companies {
			index := custody.GetLastQueuedDisclosure(query.GetState(custody.Name), company)
			if index != 0 && query.GetProgress().Keyring.Config.GetAnyMember(company) != nil {
				lastIndexes[company] = index
			}
		}
		return nil
	})
	if err != nil || len(lastIndexes) == 0 {
		return err
	}
	if !timing.Sleep(ctx, disclosureIdleTime) {
		return ctx.Err()
	}
	return a.service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
		for company, index := range lastIndexes {
			state := query.GetState(custody.Name)
			pendingIndex, err := custody.FindPendingDisclosureAfter(state, query.GetScan(custody.Name), company, 0)
			switch {
			case err != nil:
				return err
			case custody.GetLastQueuedDisclosure(state, company) != index:
				return newRemovalError(company, "is still sending entries that it must disclose", "has stopped its clients")
			case pendingIndex != 0:
				position := formatSharedPosition(query.GetProgress().Keyring.Config, pendingIndex)
				return newRemovalError(company, "has yet to disclose entries, from "+position+" on", "has sent them")
			}
		}
		return nil
	})
}

func newRemovalError(company, fault, remedy string) error {
	return fmt.Errorf("%w: %s %s, and after its removal their recipients may never read them. Repeat the request once "+
		"it %s, or accept that loss with --abandon-disclosures (abandon_disclosures in the API)",
		service.ErrInvalid, company, fault, remedy)
}
