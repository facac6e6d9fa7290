package membership

import (
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
)

// maxDisclosureDelay limits how long a company can delay its own removal by not sending its disclosures.
const maxDisclosureDelay = 30 * time.Second

// disclosureWaits holds when this leader first delayed each removal for a disclosure, by its ApprovalIndex.
type disclosureWaits map[uint64]time.Time

// checkDisclosuresSent returns an error while a company that proposal removes has yet to disclose an entry from after
// the last approval. The approvers' nodes have checked the earlier ones.
func (w disclosureWaits) checkDisclosuresSent(
	ctx context.Context, source *service.Service, proposal *governance.Proposal,
) error {
	startTime, isWaiting := w[proposal.ApprovalIndex]
	if len(proposal.Change.Remove) == 0 || (isWaiting && time.Since(startTime) >= maxDisclosureDelay) {
		return nil
	}
	return source.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
		for _, company := range proposal.Change.Remove {
			index, err := custody.FindPendingDisclosureAfter(query.GetState(custody.Name), query.GetScan(custody.Name),
				company, proposal.ApprovalIndex)
			if err != nil {
				return err
			}
			if index != 0 {
				if !isWaiting {
					w[proposal.ApprovalIndex] = time.Now()
				}
				return fmt.Errorf("it waits up to %s for the pending disclosures of %s", maxDisclosureDelay, company)
			}
		}
		return nil
	})
}
