package preparation

import (
	"log/slog"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

// Before rule version 6, each automatic disclosure left a row in the shared state. After the upgrade, each recipient
// deletes its own, and its nodes index the entries instead. No new row qualifies, so one pass suffices.

const (
	// prunedPageLength is the number of rows that one request covers.
	prunedPageLength = 16 * custody.MaxPrunedKeyCount
	// The requests take one part in pruningQuotaDivisor of the company's quota.
	pruningQuotaDivisor = 10
)

// runKeyPruning deletes those rows while this node leads, until none is left or Lifetime ends.
func (p *Preparer) runKeyPruning(logger *slog.Logger) {
	for cursor, delay := "", retryInterval; timing.Sleep(p.Lifetime, delay); {
		config := p.Service.GetProgress().Keyring.Config
		member := config.GetActiveMember(p.Opener.Company)
		delay = retryInterval
		if !config.HasRuleVersion(consortium.RuleVersion6) || member == nil || !p.maySendDisclosures() {
			continue
		}
		transactions, nextCursor, err := p.listPruningTransactions(cursor)
		if err == nil && len(transactions) > 0 {
			var window requestWindow
			if err = p.submitInWindow(&window, transactions, nil); err == nil {
				err = window.waitForRequests(p.Lifetime, 0)
			}
		}
		switch {
		case err != nil:
			logger.Debug("the deletion of old disclosure rows is delayed", "error", err)
			delay = disclosureRetryInterval
		case nextCursor == "":
			return
		default:
			cost := p.Service.GetContracts().NewCostModel().ComputeTransactionCost(transactions).Ordinary
			cursor = nextCursor
			delay = pruningQuotaDivisor * time.Second * time.Duration(cost) / time.Duration(config.GetCostQuota(member))
		}
	}
}

// listPruningTransactions returns the operations for one page of rows. nextCursor is empty after the last page.
func (p *Preparer) listPruningTransactions(cursor string) (
	transactions []ledger.Transaction, nextCursor string, err error,
) {
	var locations []custody.KeyLocation
	err = p.Service.Query(p.Lifetime, service.Consistency{}, func(query *replica.Query) (err error) {
		locations, nextCursor, err = custody.ListPrunableKeys(query.GetScan(custody.Name),
			query.GetEntryFunc(contract.Shared), p.Opener.Company, cursor, prunedPageLength)
		return err
	})
	if err != nil {
		return nil, "", err
	}
	for chunk := range slices.Chunk(locations, custody.MaxPrunedKeyCount) {
		payload, err := custody.Operation{Kind: custody.KindPrune, PrunedKeys: chunk}.Encode()
		if err != nil {
			return nil, "", err
		}
		transactions = append(transactions, ledger.Transaction{Contract: custody.Name, Payload: payload})
	}
	return transactions, nextCursor, nil
}
