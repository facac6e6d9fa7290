// Package blob stores immutable files that are named by their digest and can repair themselves.
//
// The state files of two nodes differ, so one node cannot supply another's damaged block. Each blob therefore
// carries parity, which adds 0.9% and restores the length of parityPageCount pages in a row in each stripe:
//
//	content, padded with zeros to whole pages
//	for each stripe, its trailer: the CRC-32C of each of its pages, then the parity pages. Parity page i is the XOR of
//	the stripe's pages i, i + parityPageCount, and so on.
//
// The first trailer adjoins the content, so it has the order of a trailerOrder.
package blob

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

const (
	pageBytes       = 4 << 10
	stripePageCount = 512
	parityPageCount = 4
	checksumBytes   = 4

	fileSuffix = ".blob"
	// maxContentBytes keeps the arithmetic on a decoded size in range.
	maxContentBytes = 1 << 50
)

// trailerOrder is the layout of a file's first trailer. Only a repair reads it, and the digest shows which it is.
type trailerOrder int

const (
	// orderChecksumsFirst is that of the other trailers, and of all in a file of an earlier release.
	orderChecksumsFirst trailerOrder = iota + 1
	// orderParityFirst has the checksums last. If there are parityPageCount parity pages, page N of the file is parity
	// page N modulo parityPageCount. Damage across the end of the content then hits no parity that it needs.
	orderParityFirst
)

// convertFirstTrailer returns the first trailer of a file of pageCount pages in orderParityFirst or, with isReverse,
// in orderChecksumsFirst.
func convertFirstTrailer(trailer []byte, pageCount int64, isReverse bool) []byte {
	checksumsLength, shift := int(min(pageCount, stripePageCount))*checksumBytes, 0
	if pageCount >= parityPageCount {
		shift = int(pageCount%parityPageCount) * pageBytes
	}
	if isReverse {
		end := len(trailer) - checksumsLength
		return slices.Concat(trailer[end:], trailer[end-shift:end], trailer[:end-shift])
	}
	parity := trailer[checksumsLength:]
	return slices.Concat(parity[shift:], parity[:shift], trailer[:checksumsLength])
}

// Descriptor identifies a blob.
type Descriptor struct {
	// Number is unique in the directory in which the blob was created.
	Number       uint64
	ContentBytes int64
	// Digest is the SHA-256 of the whole file.
	Digest [sha256.Size]byte
}

// GetName returns the blob's file name.
func (d Descriptor) GetName() string {
	return fmt.Sprintf("%08d-%x%s", d.Number, d.Digest[:16], fileSuffix)
}

// isFileName reports whether name is that of a complete or partial blob.
func isFileName(name string) bool {
	return strings.HasSuffix(strings.TrimSuffix(name, durable.TemporarySuffix), fileSuffix)
}

func (d Descriptor) getPageCount() int64 { return (d.ContentBytes + pageBytes - 1) / pageBytes }

// GetFileBytes returns the length of the file, parity included.
func (d Descriptor) GetFileBytes() int64 {
	return d.getPageCount()*pageBytes + getTrailerBytes(d.getPageCount())
}

// getTrailerBytes returns the length of the checksums and the parity of the first pageCount pages.
func getTrailerBytes(pageCount int64) int64 {
	parityPages := pageCount/stripePageCount*parityPageCount + min(pageCount%stripePageCount, parityPageCount)
	return pageCount*checksumBytes + parityPages*pageBytes
}

// AppendDescriptor appends the number, the content length and the digest.
func AppendDescriptor(buffer []byte, descriptor Descriptor) []byte {
	buffer = codec.AppendInt(codec.AppendUint(buffer, descriptor.Number), descriptor.ContentBytes)
	return append(buffer, descriptor.Digest[:]...)
}

// ReadDescriptor reverses AppendDescriptor.
func ReadDescriptor(reader *codec.Reader) Descriptor {
	descriptor := Descriptor{Number: reader.ReadUint(), ContentBytes: reader.ReadInt()}
	reader.ReadInto(descriptor.Digest[:])
	if descriptor.ContentBytes < 0 || descriptor.ContentBytes > maxContentBytes {
		reader.Fail("blob length %d is outside [0, %d]", descriptor.ContentBytes, int64(maxContentBytes))
	}
	return descriptor
}
