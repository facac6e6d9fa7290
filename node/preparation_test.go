package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

func TestPreparationOfAnOverwrittenEntryIsDropped(t *testing.T) {
	var preparer entryPreparer
	expected := new(replica.PreparedEntry)
	for index := range uint64(3) {
		entry := companylog.Entry{Index: index + 1, Data: []byte("old")}
		getResult := func() *replica.PreparedEntry { return expected }
		preparer.preparations = append(preparer.preparations, preparation{entry, getResult})
	}
	require.Nil(t, preparer.takeEntry(companylog.Entry{Index: 2, Data: []byte("new")}))
	require.Same(t, expected, preparer.takeEntry(companylog.Entry{Index: 3, Data: []byte("old")}))
	require.Empty(t, preparer.preparations)
}
