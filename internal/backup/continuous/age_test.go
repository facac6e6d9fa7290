package continuous

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/archive/s3test"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
	"github.com/nerova-freight/ledger/test/growth"
	"github.com/nerova-freight/ledger/test/knownbug"
	"github.com/nerova-freight/ledger/test/slowtest"
)

const (
	// dailySegmentCount is the rate of each chain of the largest company. Ten years have nine million segments in all.
	dailySegmentCount = 1233
	// lostNumber is the only segment that an agedArchive lacks.
	lostNumber = 7
)

// agedArchive is a mock bucket with segmentCount segments in each chain, whose keys it computes. Each segment has one
// entry and a zero root.
type agedArchive struct {
	*testing.T
	repository                 *Repository
	options                    storage.Options
	segmentCount, requestCount atomic.Int64
}

func newAgedArchive(t *testing.T) *agedArchive {
	a := &agedArchive{T: t, options: storagetest.GetOptions()}
	a.options.BlockBytes, a.options.SegmentBytes = 0, 0
	server := httptest.NewServer(http.HandlerFunc(a.handleRequest))
	t.Cleanup(server.Close)
	store, err := archive.NewS3Store(archive.S3Options{
		Endpoint: server.URL, Region: "us-east-1", Bucket: "ledger", CredentialsFile: s3test.WriteCredentials(t, "secret"),
	})
	require.NoError(t, err)
	var segments [len(storage.ChainIDs)]*archive.Archive
	for _, id := range storage.ChainIDs {
		segments[id] = archive.New(store, consortium.ID{1}, "carrier1", id, a.options.Secret)
		a.options.Archives[id] = segments[id]
	}
	a.repository = NewRepository(segments, a.options.Secret)
	return a
}

func (a *agedArchive) handleRequest(writer http.ResponseWriter, request *http.Request) {
	a.requestCount.Add(1)
	query := request.URL.Query()
	if !query.Has("list-type") { // Only the newest segment is looked up by itself.
		writer.Header().Set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
		writer.Header().Set("Content-Length", "1")
		return
	}
	after := max(query.Get("start-after"), query.Get("continuation-token"))
	var number int64
	_, _ = fmt.Sscanf(path.Base(after), "%d", &number) // Without a bound, it stays 0.
	var contents []byte
	var key string
	for keyCount := 0; keyCount < 1000 && number < a.segmentCount.Load(); number++ {
		if key = fmt.Sprintf("%s%010d-%032x.segment", query.Get("prefix"), number, 0); key > after && number != lostNumber {
			contents, keyCount = fmt.Appendf(contents, "<Contents><Key>%s</Key></Contents>", key), keyCount+1
		}
	}
	fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%s"+
		"</NextContinuationToken>%s</ListBucketResult>", number < a.segmentCount.Load(), key, contents)
}

// createInventory returns that of a ledger whose segments are all in the archive.
func (a *agedArchive) createInventory() *storage.Inventory {
	segmentCount := uint64(a.segmentCount.Load())
	source := storagetest.New(a.T, vfs.NewMem(), a.options)
	for _, id := range storage.ChainIDs {
		for range segmentCount + chain.DefaultBlockBytes { // The sealed entries must precede the unwritten block.
			source.Storage.GetChain(id).Append([]byte{0})
		}
	}
	source.WriteAndFlush(0)
	snapshot, err := source.Storage.CreateSnapshot()
	require.NoError(a, err)
	defer snapshot.Close()
	for id, mark := range snapshot.Manifest.Marks {
		const sealedCountOffset = 45 // The start of the active segment follows. See chain.Mark.
		encoded := mark.Encode()
		binary.LittleEndian.PutUint64(encoded[sealedCountOffset:], segmentCount)
		binary.LittleEndian.PutUint64(encoded[sealedCountOffset+8:], segmentCount)
		snapshot.Manifest.Marks[id], err = chain.DecodeMark(encoded)
		require.NoError(a, err)
		snapshot.Segments[id] = make([]storage.SegmentSize, segmentCount)
		for number := range segmentCount {
			snapshot.Segments[id][number].Segment = chain.Segment{Number: number, Start: number, End: number + 1}
		}
	}
	return &snapshot.Inventory
}

func (a *agedArchive) countRequests(run func()) int64 {
	a.requestCount.Store(0)
	run()
	return a.requestCount.Load()
}

func (a *agedArchive) measureCopies(sample growth.Sample, inventory *storage.Inventory) {
	options := a.options
	options.IsStoredElsewhere = func(_ storage.ChainID, segment chain.Segment) bool { return segment.Number == lostNumber }
	var incoming *storage.Incoming
	requireLostSegment := func(listed []storage.SegmentSize) {
		require.Equal(a, inventory.Segments[0][lostNumber:][:1], listed)
	}
	sample["requests of a catch-up"] = a.countRequests(func() {
		var err error
		incoming, err = storage.BeginIncoming(a.Context(), vfs.NewMem(), "ledger", inventory, options)
		require.NoError(a, err)
		for _, id := range storage.ChainIDs {
			requireLostSegment(incoming.ListUnarchivedSegments(a.Context(), id))
		}
	})
	sample["requests of a directory backup"] = a.countRequests(func() {
		for _, id := range storage.ChainIDs {
			requireLostSegment(incoming.ListUnconfirmedSegments(a.Context(), id))
		}
	})
}

func (a *agedArchive) measureMaintenance(sample growth.Sample, inventory *storage.Inventory) {
	manifest := &baseManifest{inventory: inventory}
	sample["bytes of an inventory"] = int64(len(manifest.encode()))
	required := a.repository.listRequirements(baseBackup{}, manifest)

	uploader := &Uploader{Repository: a.repository, Source: closedSource{}}
	runCheck := func() segmentLists {
		requestCount := a.countRequests(func() {
			require.NoError(a, uploader.recordBase(a.Context(), &catalog{}, required, 0))
		})
		sample["requests of a check"] = max(sample["requests of a check"], requestCount)
		return uploader.getState().missingSegments
	}
	runCheck()
	if !*growth.IsLarge { // The cursor has two steps here. The status keeps the segment while the cursor is elsewhere.
		for range 2 {
			require.Equal(a, required.segments[0][lostNumber:][:1], runCheck()[0])
		}
	}

	previous := required
	for id, segments := range previous.segments {
		previous.segments[id] = segments[:len(segments)-dailySegmentCount]
	}
	sample["requests to expire a base backup"] = a.countRequests(func() {
		needsPrevious, err := a.repository.lacksRebuildableSegment(a.Context(), required, previous)
		require.NoError(a, err)
		require.False(a, needsPrevious)
	})
}

// closedSource is the storage of a node that cannot supply a segment.
type closedSource struct{ catchup.Source }

func (closedSource) UseStorage(context.Context, storage.UseFunc) error { return chain.ErrClosed }

func TestArchiveBookkeepingDoesNotGrowInTenYears(t *testing.T) {
	slowtest.SkipIfShort(t)
	growing := []string{"bytes of an inventory", "requests of a directory backup"}
	// A check covers up to 80 pages of each chain, depending on its cursor. The last sample has more at either scale.
	rules := map[string]growth.Rule{"requests of a check": {Limit: 2 * 85}}
	const sampleCount = 3
	sampleSegmentCount := int64(40_000)
	if *growth.IsLarge {
		sampleSegmentCount = 3650 * dailySegmentCount / sampleCount
	}
	a := newAgedArchive(t)
	series := growth.Series{SamplesPerYear: 365 * dailySegmentCount / float64(sampleSegmentCount)}
	for range sampleCount {
		a.segmentCount.Add(sampleSegmentCount)
		sample, inventory := growth.Sample{}, a.createInventory()
		a.measureCopies(sample, inventory)
		a.measureMaintenance(sample, inventory)
		series.Samples = append(series.Samples, sample)
	}
	series.RunForEachFigure(t, growing, func(t *testing.T, figure string) {
		knownbug.ExpectFailureIf(t, slices.Contains(growing, figure), func(t require.TestingT) {
			series.CheckIsBounded(t, figure, rules[figure])
		})
	})
}
