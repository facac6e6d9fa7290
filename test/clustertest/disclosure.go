package clustertest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

// IsDisclosurePending reports whether the custody entry at position has a pending disclosure.
func IsDisclosurePending(t testing.TB, reader *client.Client, position string) bool {
	t.Helper()
	entry, err := reader.GetEntry(t.Context(), &nerovav1.GetEntryRequest{Position: position, MinimumPosition: position})
	require.NoError(t, err)
	parsed, err := ledger.ParsePosition(position)
	require.NoError(t, err)
	for _, role := range []custody.ReaderRole{custody.RoleParty, custody.RolePrefixOwner} {
		key := custody.EncodePendingDisclosureKey(entry.Origin, parsed.Index, role)
		_, err := reader.GetState(t.Context(), &nerovav1.GetStateRequest{Contract: custody.Name, Key: key})
		if status.Code(err) != codes.NotFound {
			require.NoError(t, err)
			return true
		}
	}
	return false
}

// WaitForDisclosures waits for the pending disclosures of the entry at position, and returns a position after them.
func WaitForDisclosures(t testing.TB, reader *client.Client, position string) string {
	t.Helper()
	require.Eventually(t, func() bool { return !IsDisclosurePending(t, reader, position) }, Timeout, 10*time.Millisecond)
	request := &nerovav1.ListEntriesRequest{View: nerovav1.View_SHARED, After: nerovav1.AfterNow}
	end, err := reader.ListEntries(t.Context(), request)
	require.NoError(t, err)
	return end.Cursor
}
