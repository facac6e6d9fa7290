package viewlog

import (
	"context"

	"github.com/nerova-freight/ledger/consortium"
)

// PageKeyPrefix starts the key of each page that the shared lane writes.
const PageKeyPrefix = string(PageKeyspace) + string(pageTag)

// GetPagePosition returns the shared index of a page's last record, which is in the slot that has filled the page.
func GetPagePosition(value []byte) uint64 {
	decoded, err := decodePage(value)
	if err != nil {
		return 0
	}
	return decoded.locations[pageRecordCount-1].index
}

// DerivePages calls put with the rows of the pages that the first size entries of a chain fill, as the shared lane
// writes them. size is the end of a slot, and table is that of the genesis.
func DerivePages(
	ctx context.Context, read ReadEntriesFunc, table *consortium.Participants, size uint64,
	put func(key, value []byte) error,
) error {
	deriver := &follower{isOpen: table.HasViewRows(), memberIDs: map[string]consortium.MemberID{}}
	deriver.setRows(table.ListRows())
	return read(ctx, 1, size, func(index uint64, data []byte) error {
		err := deriver.addEntry(index, data)
		for position := 0; position < len(deriver.pages) && err == nil; position++ {
			filled := deriver.pages[position]
			filled.Key[0] = PageKeyspace
			err = put(filled.Key, filled.Value)
		}
		deriver.pages = deriver.pages[:0]
		return err
	})
}
