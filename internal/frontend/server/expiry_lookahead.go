package server

import (
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
)

// lookaheadItemCount is how many items after a list's first page are checked for an overdue one.
const lookaheadItemCount = 1000

// mayHaveOverdueItem reports whether the later pages of a list, which start with lookahead, may have an item that is
// open at clock although the node's clock has passed its expiry. They use the shared time of the first page, so that
// time must advance before the first page is read.
func mayHaveOverdueItem[Item any](
	lookahead custody.Page[Item], clock custody.Clock, isOverdue func(Item, custody.Clock) bool,
) bool {
	return lookahead.Next != "" ||
		slices.ContainsFunc(lookahead.Items, func(item Item) bool { return isOverdue(item, clock) })
}

func isContainerOverdue(container custody.Container, clock custody.Clock) bool {
	isOverdue := func(offer custody.Offer) bool {
		return offer.IsOpen(clock) && hasPassed(newTimestamp(offer.GetExpiry(clock)))
	}
	return isOverdue(container.Offer) || slices.ContainsFunc(container.Requests, isOverdue)
}

func isCorrectionOverdue(correction custody.Correction, clock custody.Clock) bool {
	return hasPassed(newTimestamp(correction.GetExpiry(clock)))
}
