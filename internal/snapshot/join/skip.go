package join

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/snapshot"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// Offer describes a certified snapshot that an honest company serves.
type Offer struct {
	Claim commitment.Claim
	// EpochCertificates holds the last certificate of each epoch before that of the snapshot, and possibly of later ones.
	EpochCertificates []ledger.Certificate
}

// FindOffer returns the snapshot that more than f sources offer, or nil. A single source could offer the valid manifest
// of a snapshot that no honest company has any more, and serve it slowly.
func (d *Downloader) FindOffer(ctx context.Context) *Offer {
	ctx, cancel := context.WithTimeout(ctx, 2*dialTimeout)
	defer cancel()
	companies := d.Sources.ListCompanies()
	offers := make(chan *Offer, len(companies))
	for _, company := range companies {
		go func() { offers <- d.fetchOffer(ctx, company) }()
	}
	sourceCounts := map[commitment.Claim]int{}
	for range companies {
		if offer := <-offers; offer != nil {
			if sourceCounts[offer.Claim]++; sourceCounts[offer.Claim] > d.Known.FaultCount {
				return offer
			}
		}
	}
	return nil
}

// fetchOffer returns nil unless company has a valid manifest.
func (d *Downloader) fetchOffer(ctx context.Context, company string) *Offer {
	source := &session{sources: Sources{func() []string { return []string{company} }, d.Sources.DialCompany}}
	defer source.closeStream()
	offer := &Offer{}
	err := source.fetchVerified(ctx, request{kind: requestManifest}, func(response []byte) error {
		offered, err := decodeManifest(response)
		if err == nil {
			offer.Claim, err = offered.verifyClaim(d.Genesis, d.Known)
		}
		for _, end := range offered.epochEnds {
			offer.EpochCertificates = append(offer.EpochCertificates, end.certificate)
		}
		return err
	})
	if err != nil {
		return nil
	}
	return offer
}

// Download is a verified snapshot in an open file.
type Download struct {
	io.Closer
	State *sharedlane.SnapshotReader
}

// DownloadSnapshot completes the snapshot of a certified claim in files. It needs no source if that is complete.
func (s Sources) DownloadSnapshot(
	ctx context.Context, files *snapshot.Files, claim commitment.Claim,
) (*Download, error) {
	digests, err := files.ReadDigests(claim.Size)
	if err != nil || sha256.Sum256(digests) != claim.Digest {
		if digests, err = s.fetchDigests(ctx, claim); err != nil {
			return nil, err
		}
	}
	file, err := files.OpenDownload(claim.Size, claim.Count, digests)
	if err != nil {
		return nil, err
	}
	isStored, chunk := make([]bool, len(digests)/sha256.Size), make([]byte, commitment.SnapshotChunkBytes)
	for index := range isStored {
		byteCount, _ := file.ReadAt(chunk, int64(index)*commitment.SnapshotChunkBytes) // A failed read has another digest.
		digest := sha256.Sum256(chunk[:byteCount])
		isStored[index] = bytes.HasPrefix(digests[index*sha256.Size:], digest[:])
	}
	download := &Download{Closer: file}
	err = (&Downloader{Sources: s}).fetchChunks(ctx, claim.Size, digests, isStored, file)
	if err == nil && slices.Contains(isStored, false) {
		err = errors.New("the snapshot has no source")
	}
	if err == nil {
		download.State, err = sharedlane.NewSnapshotReader(io.NewSectionReader(file, 0, int64(claim.Count)))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return download, nil
}

func (s Sources) fetchDigests(ctx context.Context, claim commitment.Claim) (digests []byte, err error) {
	source := &session{sources: s}
	defer source.closeStream()
	err = source.fetchVerified(ctx, request{kind: requestDigests, size: claim.Size}, func(response []byte) error {
		if digests = response; sha256.Sum256(digests) != claim.Digest {
			return fmt.Errorf("its digests are not those of the certified snapshot at size %d", claim.Size)
		}
		return nil
	})
	return digests, err
}

// FetchContinuation returns the entries from start.Size up to end, with their proofs in the tree of target. It fails
// unless target continues start. If end does not exceed start.Size, the result is one empty range.
func (s Sources) FetchContinuation(
	ctx context.Context, start ledger.Checkpoint, end uint64, target ledger.Checkpoint,
) (ranges []chain.Range, _ error) {
	source := &session{sources: s}
	defer source.closeStream()
	for index := start.Size; index < end || len(ranges) == 0; {
		next, err := source.fetchRange(ctx, index, min(max(end, index), index+maxRangeEntryCount), target.Size, target.Root)
		if err != nil {
			return nil, err
		}
		if index == start.Size && next.ComputeStartRoot() != start.Root {
			return nil, fmt.Errorf("the first %d shared entries differ from those of the certified snapshot", start.Size)
		}
		ranges, index = append(ranges, next), index+uint64(len(next.Entries))
	}
	return ranges, nil
}
