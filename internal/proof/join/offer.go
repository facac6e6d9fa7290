package join

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/attest"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
)

const (
	// offerTimeout limits how long a replay waits for the answer whether there is a snapshot.
	offerTimeout = 10 * time.Second
	// downloadSyncBytes keeps the unwritten pages of a download from delaying the syncs of the company log.
	downloadSyncBytes = 8 * commitment.SnapshotChunkBytes
)

// Offer is a certified snapshot that other companies serve.
type Offer struct {
	Claim commitment.Claim
	manifest
}

// FindOffer returns a snapshot that f + 1 sources offer, so that an honest one serves it.
func (d *Downloader) FindOffer(ctx context.Context) (*Offer, error) {
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	type answer struct {
		offer *Offer
		err   error
	}
	companies := d.Sources.ListCompanies()
	answers := make(chan answer, len(companies))
	for _, company := range companies {
		go func() {
			offer, err := d.fetchOffer(ctx, company)
			answers <- answer{offer, err}
		}()
	}
	failures := fmt.Errorf("fewer than %d companies offer the same certified snapshot", d.Known.FaultCount+1)
	offerCounts := map[commitment.Claim]int{}
	for range companies {
		next := <-answers
		if next.err != nil {
			failures = errors.Join(failures, next.err)
			continue
		}
		offerCounts[next.offer.Claim]++
		if offerCounts[next.offer.Claim] > d.Known.FaultCount {
			return next.offer, nil
		}
	}
	return nil, failures
}

func (d *Downloader) fetchOffer(ctx context.Context, company string) (*Offer, error) {
	source, offer := &session{sources: d.Sources}, &Offer{}
	defer source.closeStream()
	response, err := source.exchangeMessages(ctx, company, request{kind: requestManifest})
	if err == nil {
		offer.manifest, err = decodeManifest(response)
	}
	if err == nil {
		offer.Claim, err = offer.verifyClaim(d.Genesis, d.Known)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", company, err)
	}
	return offer, nil
}

// Download is a complete and verified snapshot file.
type Download struct {
	State *sharedlane.SnapshotReader
	io.Closer
}

// DownloadSnapshot completes the snapshot of claim in files. It keeps the intact chunks of an earlier call.
func DownloadSnapshot(
	ctx context.Context, sources Sources, files *attest.SnapshotFiles, claim commitment.Claim,
) (*Download, error) {
	digests, err := fetchDigests(ctx, sources, files, claim)
	if err != nil {
		return nil, err
	}
	file, err := files.OpenDownload(claim)
	if err != nil {
		return nil, err
	}
	download := &Download{Closer: file}
	err = fetchChunks(ctx, sources, claim.Size, digests, findStoredChunks(file, digests), syncingFile{file})
	if err == nil {
		err = files.FinishDownload(claim.Size, digests)
	}
	if err == nil {
		download.State, err = sharedlane.NewSnapshotReader(io.NewSectionReader(file, 0, int64(claim.Count)))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return download, nil
}

func fetchDigests(
	ctx context.Context, sources Sources, files *attest.SnapshotFiles, claim commitment.Claim,
) (digests []byte, err error) {
	accept := func(response []byte) error {
		digests = response
		if sha256.Sum256(digests) != claim.Digest {
			return errors.New("its digests are not those of the certified snapshot")
		}
		return nil
	}
	if stored, err := files.ReadDigests(claim.Size); err == nil && accept(stored) == nil {
		return stored, nil
	}
	source := &session{sources: sources}
	defer source.closeStream()
	err = source.fetchVerified(ctx, request{kind: requestDigests, size: claim.Size}, accept)
	return digests, err
}

func findStoredChunks(file File, digests []byte) []bool {
	isStored, chunk := make([]bool, len(digests)/sha256.Size), make([]byte, commitment.SnapshotChunkBytes)
	for index := range isStored {
		byteCount, _ := file.ReadAt(chunk, int64(index)*commitment.SnapshotChunkBytes) // An unread chunk is fetched.
		isStored[index] = isCertifiedChunk(chunk[:byteCount], uint64(index), digests)
	}
	return isStored
}

type syncingFile struct{ vfs.File }

func (f syncingFile) WriteAt(chunk []byte, offset int64) (int, error) {
	byteCount, err := f.File.WriteAt(chunk, offset)
	if err == nil && offset%downloadSyncBytes == 0 {
		err = f.SyncData()
	}
	return byteCount, err
}
