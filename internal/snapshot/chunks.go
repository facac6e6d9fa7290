package snapshot

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
)

const (
	chunkBytes         = commitment.SnapshotChunkBytes
	chunkStartsVersion = 1
)

// chunkList describes the chunks of a snapshot.
type chunkList struct {
	byteCount uint64
	// digests holds the concatenated SHA-256 digests.
	digests []byte
	starts  []chunkStart
}

// chunkStart is the record in which a chunk starts, and the number of its bytes that precede the chunk.
type chunkStart struct {
	cursor sharedlane.SnapshotCursor
	offset int
}

// hashSnapshot reads source once. After an error the result is incomplete.
func hashSnapshot(ctx context.Context, source sharedlane.SnapshotSource, pace *pacer) (*chunkList, error) {
	list, chunk := &chunkList{}, make([]byte, 0, chunkBytes)
	endChunk := func() {
		digest := sha256.Sum256(chunk)
		list.digests, list.byteCount, chunk = append(list.digests, digest[:]...), list.byteCount+uint64(len(chunk)), chunk[:0]
	}
	err := source.VisitRecords(sharedlane.SnapshotCursor{}, func(cursor sharedlane.SnapshotCursor, record []byte) error {
		pace.countRecord()
		for offset := 0; offset < len(record); {
			if len(chunk) == 0 {
				cursor.Key = bytes.Clone(cursor.Key)
				list.starts = append(list.starts, chunkStart{cursor, offset})
			}
			end := min(len(record), offset+chunkBytes-len(chunk))
			if chunk, offset = append(chunk, record[offset:end]...), end; len(chunk) == chunkBytes {
				endChunk()
				if err := ctx.Err(); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if len(chunk) > 0 {
		endChunk()
	}
	return list, err
}

func (l *chunkList) getClaim(point commitment.Point) commitment.Claim {
	return commitment.Claim{Point: point, Count: l.byteCount, Digest: sha256.Sum256(l.digests)}
}

var errChunkFull = errors.New("the chunk is full")

// readChunk produces a chunk of source again. It checks the digest, so that damage never makes the node a false source.
func (l *chunkList) readChunk(source sharedlane.SnapshotSource, chunkIndex int) ([]byte, error) {
	if chunkIndex >= min(len(l.starts), len(l.digests)/sha256.Size) {
		return nil, fmt.Errorf("chunk %d is requested, but the snapshot has %d", chunkIndex, len(l.starts))
	}
	start, chunk := l.starts[chunkIndex], make([]byte, 0, chunkBytes)
	err := source.VisitRecords(start.cursor, func(_ sharedlane.SnapshotCursor, record []byte) error {
		record, start.offset = record[min(start.offset, len(record)):], 0
		if chunk = append(chunk, record[:min(len(record), chunkBytes-len(chunk))]...); len(chunk) == chunkBytes {
			return errChunkFull
		}
		return nil
	})
	if err != nil && !errors.Is(err, errChunkFull) {
		return nil, err
	}
	if digest := sha256.Sum256(chunk); !bytes.HasPrefix(l.digests[chunkIndex*sha256.Size:], digest[:]) {
		return nil, fmt.Errorf("chunk %d of the pinned snapshot does not match its digest", chunkIndex)
	}
	return chunk, nil
}

// encodeStarts returns the version byte, and the item index, the key and the offset of each start.
func (l *chunkList) encodeStarts() []byte {
	return codec.AppendList([]byte{chunkStartsVersion}, l.starts, func(buffer []byte, start chunkStart) []byte {
		buffer = codec.AppendBytes(codec.AppendCount(buffer, start.cursor.ItemIndex), start.cursor.Key)
		return codec.AppendCount(buffer, start.offset)
	})
}

func decodeChunkStarts(data []byte) ([]chunkStart, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("chunk starts", chunkStartsVersion)
	starts := codec.ReadList(reader, len(data), func(reader *codec.Reader) chunkStart {
		cursor := sharedlane.SnapshotCursor{ItemIndex: reader.ReadSize(math.MaxInt32), Key: reader.ReadBytes()}
		return chunkStart{cursor, reader.ReadSize(math.MaxInt32)}
	})
	return starts, reader.Finish()
}
