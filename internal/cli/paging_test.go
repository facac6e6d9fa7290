package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestListStartsAgainIfItsNodeLosesIt(t *testing.T) {
	listItems := func(firstToken string, lossCount int) ([]int, error) {
		paging := &pagingFlags{pageToken: firstToken}
		items, _, err := collectPages(paging, func(_ uint32, token string) ([]int, string, error) {
			if token == "" {
				return []int{1}, "next", nil
			}
			if lossCount--; lossCount >= 0 {
				return nil, "", status.Error(codes.Aborted, "expired")
			}
			return []int{2}, "", nil
		})
		return items, err
	}
	items, err := listItems("", maxListRestartCount)
	require.NoError(t, err)
	require.Equal(t, []int{1, 2}, items)
	_, err = listItems("", maxListRestartCount+1)
	require.ErrorContains(t, err, "expired")
	_, err = listItems("next", 1)
	require.ErrorContains(t, err, "expired", "the user's earlier pages show the lost position")
}
