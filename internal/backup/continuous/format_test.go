package continuous

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

func TestMarkersSuccessionsAndCorrectionsKeepTheirFormats(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		end, endTime := point{index: 300, tag: 0xab}, time.UnixMilli(1_800_000_000_000).UTC()
		uploader := &Uploader{Repository: c.repository, EncodeRevocations: func() []byte { return []byte("list") }}
		uploader.state.requestEndMarker(end, endTime)
		require.NoError(c, uploader.storeEndMarker(c.Context()))
		restored := ancestry{lineages: ledger.Lineages{{Generation: 1 << 40, Start: 5, IsRestore: true}}}
		require.NoError(c, c.repository.storeSuccessions(c.Context(), restored, []Timeline{{end: end}}))
		corrected := map[point]time.Time{end: endTime}
		require.NoError(c, c.repository.storeCorrectedTimes(c.Context(), &catalog{}, Timeline{correctedTimes: corrected}))

		const correction = "\x01\x01\xac\x02\xab\x01\x80\xc0\xe2\x85\xe3\x68"
		for name, expected := range map[string]string{
			"ends/000000000000012c-00000000000000ab-1800000000000.end":                  "\x01\x04list",
			"successions/0000010000000000-000000000000012c-00000000000000ab.succession": "",
			"corrections/000000000000012c-00000000000000ab.times":                       correction,
		} {
			data, err := c.repository.objects.ReadObject(c.Context(), name)
			require.NoError(c, err)
			require.Equal(c, expected, string(data))
		}
		loaded, err := c.repository.loadCatalog(c.Context())
		require.NoError(c, err)
		require.Empty(c, loaded.unparsed)
		require.Equal(c, corrected, loaded.correctedTimes)
		require.Equal(c, end, loaded.markers[0].end)
		require.Equal(c, end, loaded.successions[0].predecessorEnd)
	})
}

func TestDamagedCopiesKeepTheirDirectory(t *testing.T) {
	require.Equal(t, "damaged/private-0000000007-ab000000000000000000000000000000",
		getDamagedCopyDirectory(storage.PrivateChain, chain.Segment{Number: 7, Root: chain.Hash{0xab}}))
}
