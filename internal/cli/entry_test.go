package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// A weave has no generation, so after an offline recovery "shared:7" would name a lost entry.
func TestWeaveSummaryNamesIndexesInsteadOfPositions(t *testing.T) {
	entry := &nerovav1.Entry{Position: "port1:3", Weave: &nerovav1.Weave{SharedStart: 7, SharedSize: 10}}
	require.Equal(t, "port1:3|-|-|weave of the shared indexes 7 to 9", formatEntryLine(entry, "|"))
}

func TestEntryLineEndsWithItsCursor(t *testing.T) {
	entry := &nerovav1.Entry{Position: "shared:7", Cursor: new("shared:7@2"), Slot: &nerovav1.Slot{Number: 3}}
	require.Equal(t, "shared:7|-|-|slot 3 of epoch 0, batch count 0|cursor shared:7@2", formatEntryLine(entry, "|"))
}
