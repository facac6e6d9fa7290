package join

import (
	"bufio"
	"context"
	"crypto/sha256"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// fixture is a shared chain that a faulty and an honest company serve, in that order.
type fixture struct {
	*consortiumtest.Consortium
	t      testing.TB
	shared *chain.Chain
	// The honest company holds only the last snapshot.
	snapshotSize       uint64
	snapshot, manifest []byte
}

func newFixture(t testing.TB, entryCount, entryBytes int) *fixture {
	shared, err := chain.Open(vfs.NewMem(), "shared", nil, chain.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, shared.Close()) })
	for range entryCount {
		shared.Append(make([]byte, entryBytes))
	}
	return &fixture{Consortium: consortiumtest.New("pbft", 4, 1), t: t, shared: shared}
}

func (f *fixture) getCheckpoint() ledger.Checkpoint {
	return ledger.Checkpoint{Size: f.shared.GetSize(), Root: f.shared.GetRoot()}
}

func (f *fixture) certifySnapshot() {
	position := sharedlane.Position{Config: f.Config, Checkpoint: f.getCheckpoint()}
	f.snapshotSize = position.Checkpoint.Size
	f.snapshot = codec.AppendBytes(nil, sharedlane.AppendPosition([]byte{1}, &position))
	f.snapshot = codec.AppendBytes(f.snapshot, nil) // the end of the container table
	digest := sha256.Sum256(f.snapshot)
	claim := commitment.Claim{
		Point: commitment.Point{Kind: commitment.KindSnapshot, Size: f.snapshotSize},
		Count: uint64(len(f.snapshot)), Digest: sha256.Sum256(digest[:]),
	}
	f.shared.Append(ledger.AppendEntry(nil, &ledger.Entry{
		Kind: ledger.KindShared, Transaction: ledger.Transaction{Contract: commitment.Name, Payload: claim.Encode()},
		Outcome: ledger.Outcome{Output: []byte{1}},
	}))
	certificate := ledger.Certificate{Checkpoint: f.getCheckpoint()}
	for index, signer := range f.Signers {
		signature := signer.SignText(certificate.FormatText(f.ID))
		certificate.Shares = append(certificate.Shares, ledger.Share{MemberIndex: index, Signature: signature})
	}
	proved, err := proveRange(f.t.Context(), f.shared, f.snapshotSize, certificate.Size, certificate.Size)
	require.NoError(f.t, err)
	f.manifest = (&manifest{certifying: certifiedEntry{certificate, proved}, digests: digest[:]}).encode()
}

func (f *fixture) answerHonestly(stream io.Writer, asked request) error {
	switch {
	case asked.kind == requestManifest:
		return writeMessage(stream, append([]byte{statusSuccess}, f.manifest...))
	case asked.kind == requestChunk && asked.size == f.snapshotSize:
		return writeMessage(stream, append([]byte{statusSuccess}, f.snapshot...))
	case asked.kind == requestRange:
		if proved, err := proveRange(f.t.Context(), f.shared, asked.start, asked.end, asked.size); err == nil {
			return writeMessage(stream, appendRange([]byte{statusSuccess}, proved))
		}
	}
	return writeMessage(stream, []byte{statusFailure})
}

func (f *fixture) newSources(answerFaultily func(io.Writer, request) error) Sources {
	answers := map[string]func(io.Writer, request) error{"faulty": answerFaultily, "honest": f.answerHonestly}
	serveStream := func(company string, stream net.Conn) {
		defer stream.Close()
		for reader := bufio.NewReader(stream); ; {
			message, _ := readMessage(reader, maxRequestBytes) // A failure leaves nothing to decode.
			if asked, err := decodeRequest(message); err != nil || answers[company](stream, asked) != nil {
				return
			}
		}
	}
	return Sources{
		ListCompanies: func() []string { return []string{"faulty", "honest"} },
		DialCompany: func(_ context.Context, company string) (net.Conn, error) {
			client, server := net.Pipe()
			go serveStream(company, server)
			f.t.Cleanup(func() { _ = client.Close() })
			return client, nil
		},
	}
}

func TestManifestOfASupersededSnapshotDoesNotStopAJoin(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t, 1, 1)
		f.certifySnapshot()
		superseded := append([]byte{statusSuccess}, f.manifest...)
		f.certifySnapshot()
		downloader := Downloader{
			Sources: f.newSources(func(stream io.Writer, _ request) error { return writeMessage(stream, superseded) }),
			Genesis: f.Config, Known: f.Config, Logger: slog.New(slog.DiscardHandler),
		}
		file, err := vfs.NewMem().OpenReadWrite("snapshot", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		snapshot, err := downloader.FetchSnapshot(ctx, file)
		require.NoError(t, err)
		require.Equal(t, f.snapshotSize, snapshot.State.Position.Checkpoint.Size)
	})
}

func TestSessionLeavesASourceThatAnswersJustInTime(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f, startTime := newFixture(t, 1, 1), time.Now()
		fetching := session{sources: f.newSources(func(stream io.Writer, asked request) error {
			time.Sleep(requestTimeout - time.Second)
			return f.answerHonestly(stream, asked)
		})}
		for range 10 {
			_, err := fetching.fetchRange(t.Context(), 0, 1, 1, f.shared.GetRoot())
			require.NoError(t, err)
		}
		require.Less(t, time.Since(startTime), requestTimeout)
	})
}

func TestOversizedChunkIsNotRead(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t, 1, 1)
		var isRead atomic.Bool
		fetching := session{sources: f.newSources(func(stream io.Writer, _ request) error {
			err := writeMessage(stream, make([]byte, 2*commitment.SnapshotChunkBytes))
			isRead.Store(err == nil)
			return err
		})}
		require.Error(t, fetching.fetchChunk(t.Context(), 1, 0, make([]byte, sha256.Size), nil))
		synctest.Wait()
		require.False(t, isRead.Load())
	})
}

// A server holds a response for each of a company's streams until that company reads it.
func TestLargeEntriesDoNotEnlargeARange(t *testing.T) {
	const entryCount, entryBytes = 100, ledger.MaxSharedPayloadBytes
	f := newFixture(t, entryCount, entryBytes)
	history := NewHistory(HistoryOptions{Sources: f.newSources(f.answerHonestly)})
	fetched, err := history.FetchRange(t.Context(), entryCount-1, entryCount, f.shared.GetRoot())
	require.NoError(t, err)
	require.EqualValues(t, entryCount, fetched.Start+uint64(len(fetched.Entries)))
	require.LessOrEqual(t, len(fetched.Entries)*entryBytes, fullRangeBytes)
}

func FuzzManifestProvesTheCertifiedClaimOrNone(f *testing.F) {
	served := newFixture(f, 5, 1)
	served.certifySnapshot()
	f.Add(served.manifest)
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeManifest(data)
		if err != nil {
			return
		}
		if claim, err := decoded.verifyClaim(served.Config, served.Config); err == nil {
			require.Equal(t, served.snapshotSize, claim.Size)
		}
	})
}

func FuzzRangeRequest(f *testing.F) {
	served := newFixture(f, 100, 1)
	f.Add(request{requestRange, 90, 3, 70}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		asked, _ := decodeRequest(data) // Any numbers will do.
		proved, err := proveRange(t.Context(), served.shared, asked.start, asked.end, asked.size)
		if err == nil {
			root, err := served.shared.GetRootAt(t.Context(), asked.size)
			require.NoError(t, err)
			require.NoError(t, chain.VerifyRange(proved.Start, proved.Entries, proved.Proof, asked.size, root))
		}
	})
}
