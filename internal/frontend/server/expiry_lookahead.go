package server

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
)

// expiryLookahead decides whether the first of several pages must be read again at a later shared time. The later pages
// keep the shared time of the first, so they would show an item as open although its expiry had passed by then.
type expiryLookahead struct {
	api       *ledgerAPI
	startTime time.Time
	isOverdue bool
}

// scanOffers examines the offers and requests of all containers, which are far fewer than the containers.
func (l *expiryLookahead) scanOffers(source *custodyquery.Source) (err error) {
	if l.isOverdue {
		return nil
	}
	l.isOverdue, err = custody.ContainsOffer(source.Query.GetScan(custody.Name), source.GetContainer,
		l.api.preparer.HasVersion1History, func(offer custody.Offer) bool {
			// Once other writes have advanced the shared time, a second read is cheaper than the rest of the scan.
			return l.api.service.GetProgress().GetPresentSharedTime() >= l.startTime.UnixMilli() ||
				offer.IsOpen(source.Clock) && offer.GetExpiry(source.Clock) < l.startTime.UnixMilli()
		})
	return err
}

// scanCorrections examines the open corrections of company that follow the cursor after.
func (l *expiryLookahead) scanCorrections(source *custodyquery.Source, company, after string) error {
	for after != "" && !l.isOverdue {
		page, err := custody.ListCorrections(source.Query.GetScan(custody.Name), company, source.Clock, after, 0)
		if err != nil {
			return err
		}
		after, l.isOverdue = page.Next, slices.ContainsFunc(page.Items, func(correction custody.Correction) bool {
			return correction.GetExpiry(source.Clock) < l.startTime.UnixMilli()
		})
	}
	return nil
}
