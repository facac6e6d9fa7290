package join

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// sessionsPerSource connections share a download, because loss limits what one of them carries.
	sessionsPerSource = 4
	retryInterval     = time.Second
)

// Downloader fetches the last certified snapshot.
type Downloader struct {
	Sources Sources
	// Company is that of the node.
	Company string
	// Known is Genesis, or the configuration of a later epoch from a source that the operator trusts.
	Genesis, Known *consortium.Config
	Logger         *slog.Logger
}

// File holds a snapshot while it is downloaded and loaded.
type File interface {
	io.ReaderAt
	io.WriterAt
}

// FetchSnapshot downloads and verifies the snapshot into file. It retries until ctx ends.
func (d *Downloader) FetchSnapshot(ctx context.Context, file File) (*replica.JoinSnapshot, error) {
	control := &session{sources: d.Sources}
	defer control.closeStream()
	var offered manifest
	var claim commitment.Claim
	var isStored []bool
	acceptManifest := func(response []byte) (err error) {
		if offered, err = decodeManifest(response); err != nil {
			return err
		}
		verified, err := offered.verifyClaim(d.Genesis, d.Known)
		if err == nil && verified != claim {
			claim, isStored = verified, make([]bool, len(offered.digests)/sha256.Size)
			d.Logger.Info("downloading a certified snapshot", "shared_size", claim.Size, "bytes", claim.Count)
		}
		return err
	}
	err := d.retryFetch(ctx, func() error {
		if err := control.fetchVerified(ctx, request{kind: requestManifest}, acceptManifest); err != nil {
			return err
		}
		// A valid manifest may be of a snapshot that no company has any more, so a retry asks another source.
		control.selectNextSource()
		return d.fetchChunks(ctx, claim.Size, offered.digests, isStored, file)
	})
	if err != nil {
		return nil, err
	}
	snapshot := &replica.JoinSnapshot{RemovedCompanies: offered.removedCompanies}
	if snapshot.State, err = sharedlane.NewSnapshotReader(
		io.NewSectionReader(file, 0, int64(claim.Count)),
	); err != nil {
		return nil, err
	}
	for _, end := range offered.epochEnds[:snapshot.State.Position.Config.Epoch] {
		snapshot.EpochCertificates = append(snapshot.EpochCertificates, end.certificate)
	}
	return snapshot, d.retryFetch(ctx, func() error {
		edge, err := control.fetchRange(ctx, claim.Size, claim.Size, claim.Size,
			snapshot.State.Position.Checkpoint.Root)
		snapshot.Frontier = edge.Proof
		return err
	})
}

// FetchRemovedCompanies returns replica.JoinSnapshot.RemovedCompanies without a download. It asks each source once.
func (d *Downloader) FetchRemovedCompanies(ctx context.Context) (names []string, err error) {
	control := &session{sources: d.Sources}
	defer control.closeStream()
	err = control.fetchVerified(ctx, request{kind: requestManifest}, func(response []byte) error {
		offered, err := decodeManifest(response)
		if err != nil {
			return err
		}
		if _, err = offered.verifyClaim(d.Genesis, d.Known); err == nil {
			names = offered.removedCompanies
		}
		return err
	})
	return names, err
}

func (d *Downloader) retryFetch(ctx context.Context, fetch func() error) error {
	for previous := ""; ; {
		err := fetch()
		if countScopeRefusals(err) > d.Known.FaultCount {
			return consortium.NewViewScopeError(d.Company)
		}
		if err == nil || !timing.Sleep(ctx, retryInterval) {
			return err
		}
		if err.Error() != previous {
			previous = err.Error()
			d.Logger.Warn("fetching the snapshot failed; retrying", "error", err)
		}
	}
}

// fetchChunks takes the missing chunks from all sources at once, so that each supplies a share in proportion to its
// speed. It marks them in isStored, and fails if no source supplies one.
func (d *Downloader) fetchChunks(ctx context.Context, size uint64, digests []byte, isStored []bool, file File) error {
	var takenCount atomic.Uint64
	chunkCount := uint64(len(isStored))
	group, ctx := errgroup.WithContext(ctx)
	for sourceIndex := range sessionsPerSource * len(d.Sources.ListCompanies()) {
		group.Go(func() (err error) {
			worker := &session{sources: d.Sources, sourceIndex: sourceIndex}
			defer worker.closeStream()
			for index := takenCount.Add(1) - 1; index < chunkCount && err == nil; index = takenCount.Add(1) - 1 {
				if !isStored[index] {
					err = worker.fetchChunk(ctx, size, index, digests, file)
					isStored[index] = err == nil
				}
			}
			return err
		})
	}
	return group.Wait()
}

func (s *session) fetchChunk(ctx context.Context, size, index uint64, digests []byte, file File) error {
	return s.fetchVerified(ctx, request{kind: requestChunk, size: size, start: index}, func(chunk []byte) error {
		if digest := sha256.Sum256(chunk); !bytes.HasPrefix(digests[index*sha256.Size:], digest[:]) {
			return fmt.Errorf("its chunk %d is not that of the certified snapshot", index)
		}
		_, err := file.WriteAt(chunk, int64(index)*commitment.SnapshotChunkBytes)
		return err
	})
}
