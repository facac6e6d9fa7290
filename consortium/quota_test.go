package consortium_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

func TestDefaultByteQuotaFollowsTheLinkRate(t *testing.T) {
	for linkMbit, expected := range map[int]int64{1: 62_500, 5: 195_312, 100: 195_312, 1000: 1_953_125} {
		config := consortium.Config{Limits: consortium.Limits{LinkMbitPerSecond: linkMbit}}
		require.Equal(t, expected, config.GetByteQuota(&consortium.Member{}), "at %d Mbit/s", linkMbit)
	}
}
