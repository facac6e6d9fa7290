package consortium_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
)

func TestRestoreIDText(t *testing.T) {
	for text, id := range map[string]consortium.RestoreID{
		"1": consortium.FoundingRestoreID, "90": 90, "2-000000000001": consortium.NewRestoreID(2, 0),
		"65535-fffffffffffe": consortium.NewRestoreID(math.MaxUint16, 1<<48-3),
	} {
		require.Equal(t, text, id.String())
		parsed, err := consortium.ParseRestoreID(text)
		require.NoError(t, err)
		require.Equal(t, id, parsed)
	}
	for _, text := range []string{"", "0", "02", "2-", "2-*", "2-5f0c9a41d7e", "2-ffffffffffff", "65536", "-1"} {
		_, err := consortium.ParseRestoreID(text)
		require.ErrorContains(t, err, "12 hexadecimal digits", text)
	}
}

func TestWildcardMatchesOnlyTheRestoresOfItsGeneration(t *testing.T) {
	id := consortium.NewRestoreID(2, 7)
	for other, expected := range map[consortium.RestoreID]bool{
		0: true, id: true, consortium.NewWildcardRestoreID(2): true,
		2: false, consortium.NewRestoreID(2, 8): false, consortium.NewWildcardRestoreID(3): false,
	} {
		require.Equal(t, expected, id.Matches(other), other)
		require.Equal(t, expected, other.Matches(id), other)
	}
}

func TestRestoreIDNeedsALaterEpochOfRuleVersion4(t *testing.T) {
	for version := consortium.RuleVersion1; version <= consortium.RuleVersion4; version++ {
		config := consortiumtest.NewWithVersion(version, "pbft", 4, 1).Config
		config.Members[0].RestoreID = consortium.NewRestoreID(2, 7)
		require.ErrorContains(t, config.Validate(), "restore_id")
		config.Epoch = 1
		_, err := consortium.ParseConfig(config.Encode())
		require.Equal(t, version == consortium.RuleVersion4, err == nil, err)
	}
}
