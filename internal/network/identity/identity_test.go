package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

func TestCheckNamesTheDifferentField(t *testing.T) {
	secret := ledger.NewSecret([32]byte{1})
	own := New(consortium.ID{1}, "carrier1", secret).WithRestoreID(1)
	for expected, other := range map[string]Identity{
		"consortium is 0200":           New(consortium.ID{2}, "carrier1", secret),
		`company is "port1"`:           New(consortium.ID{1}, "port1", secret),
		"company secret":               New(consortium.ID{1}, "carrier1", ledger.NewSecret([32]byte{2})),
		"restore id is 2, expected 1":  own.WithRestoreID(2),
		"restore id is 1-000000000008": own.WithRestoreID(consortium.NewRestoreID(1, 7)),
	} {
		require.ErrorIs(t, own.Check(other), ErrMismatch)
		require.ErrorContains(t, own.Check(other), expected)
	}
	require.NoError(t, own.Check(own))
	require.NoError(t, own.Check(own.WithRestoreID(0)))
	require.NoError(t, own.WithRestoreID(0).Check(own))
}

func TestEncodingRoundTrip(t *testing.T) {
	own := New(consortium.ID{1}, "carrier1", ledger.NewSecret([32]byte{1})).WithRestoreID(3)
	versions := Versions{"rules": {1, 2}, "contract/custody": {2, 2}}
	reader := codec.NewReader(versions.Append(own.Append(nil)))
	require.Equal(t, own, Read(reader))
	require.Equal(t, versions, ReadVersions(reader))
	require.NoError(t, reader.Finish())
}

func TestFindHighestCommonVersion(t *testing.T) {
	require.EqualValues(t, 3, Range{2, 3}.FindHighestCommon(Range{1, 5}))
	require.Zero(t, Range{2, 3}.FindHighestCommon(Range{4, 5}))
	require.Zero(t, Range{2, 3}.FindHighestCommon(Range{}))
}
