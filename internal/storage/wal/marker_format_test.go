package wal

import (
	"encoding/hex"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The blocks of the marker after two writes, without their trailing zeros.
const (
	release5Hex = "ecde5aae4e574c039b71a7ba37adc5d22900000000000000030000000000000028000000000000005a00000000000000" +
		"22fc40540000000000000000000000000000000000000000000000000000000067a5c562010000000000000029000000" +
		"000000000700000000000000000000000000000000000000000000000000000000000000010000000000000002000000" +
		"000000000300000000000000040000000000000005000000000000000101"
	firstMarkerHex = "9e194dd94e574c039b71a7ba37adc5d22900000000000000030000000000000028000000000000005e00000000000000" +
		"de1ca63200000000000000000000000000000000000000000000000000000000912df9b2010000000000000029000000" +
		"000000000700000000000000000000000000000000000000000000000000000000000000010000000000000002000000" +
		"000000000300000000000000040000000000000005000000000000000101"
	secondMarkerHex = "17b73c554e574c039b71a7ba37adc5d22a00000000000000030000000000000029000000000000005e00000000000000" +
		"7adf7fd000000000000000000000000000000000000000000000000000000000eeb4baf401000000000000002a000000" +
		"000000000700000000000000000000000000000000000000000000000000000000000000010000000000000002000000" +
		"000000000300000000000000040000000000000005000000000000000100000004"
)

func TestEndMarkerOfRelease5IsRead(t *testing.T) {
	encoded, err := hex.DecodeString(release5Hex)
	require.NoError(t, err)
	marker, isValid := decodeEndMarker(slices.Concat(encoded, slices.Repeat([]byte{0xff}, 100)))
	require.True(t, isValid)
	require.Equal(t, markerPayload{
		End: LogEnd{Position{Term: 1, Index: 41}, 7}, Summary: Summary{1, 2, 3, 4, 5}, IsDescribed: true, IsAwaited: true,
	}, marker.markerPayload)
}

func TestEndMarkerKeepsItsFormat(t *testing.T) {
	memory, _ := loadFixture(t, formatVersion) // It fixes the id of the log.
	log := openLog(t, memory, testDirectory, Options{})
	for _, lastIndex := range []uint64{41, 42} {
		appendAndSync(t, log, 1, 10)
		require.NoError(t, log.SyncDescribedEndMarker(EndMarker{
			Number: log.GetSyncCount(), End: LogEnd{Position{Term: 1, Index: lastIndex}, 7}, Summary: Summary{1, 2, 3, 4, 5},
			AllowsCopies: lastIndex == 42,
		}))
	}
	require.NoError(t, log.Close())
	file, err := memory.OpenReadWrite(memory.PathJoin(testDirectory, endMarkerFileName), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	var blocks []string
	for block := range slices.Chunk(data, blockBytes) {
		blocks = append(blocks, strings.TrimRight(hex.EncodeToString(block), "0"))
	}
	require.Equal(t, []string{firstMarkerHex, secondMarkerHex, secondMarkerHex}, blocks)
}
