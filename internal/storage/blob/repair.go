package blob

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

const copyBufferBytes = 256 << 10

// Verify reads a whole blob file from source, and reports damage unless it has the descriptor's digest.
func Verify(source io.Reader, descriptor Descriptor) error {
	return ReadContent(source, descriptor, func(io.Reader) error { return nil })
}

// VerifyFile is Verify for a blob in the directory.
func (d Directory) VerifyFile(descriptor Descriptor) error {
	file, err := d.FS.Open(d.GetPath(descriptor), vfs.SequentialReadsOption)
	if err != nil {
		return damage.ClassifyReadError(err)
	}
	return errors.Join(Verify(file, descriptor), file.Close())
}

// ReadContent passes the content of the blob file in source to read, and then verifies the whole file. Damage
// takes precedence over the error of read, which it may have caused.
func ReadContent(source io.Reader, descriptor Descriptor, read func(content io.Reader) error) error {
	hasher := sha256.New()
	source = io.LimitReader(source, descriptor.GetFileBytes())
	readErr := read(io.TeeReader(io.LimitReader(source, descriptor.ContentBytes), hasher))
	buffer := make([]byte, min(copyBufferBytes, descriptor.GetFileBytes()+1))
	if _, err := io.CopyBuffer(hasher, source, buffer); err != nil {
		return damage.ClassifyReadError(fmt.Errorf("%s: %w", descriptor.GetName(), err))
	}
	if [sha256.Size]byte(hasher.Sum(nil)) != descriptor.Digest {
		return damage.Errorf("%s does not match its digest", descriptor.GetName())
	}
	return readErr
}

// Receive stores the blob file that source supplies, repaired if it needs to be. The file gets its name only if it
// is intact, and is durable once the caller has synced the directory.
func (d Directory) Receive(descriptor Descriptor, source io.Reader) error {
	path := d.GetPath(descriptor)
	receivedPath := d.FS.PathJoin(d.Path, "received-"+descriptor.GetName())
	file, err := durable.CreatePendingFile(d.FS, receivedPath+durable.TemporarySuffix)
	if err != nil {
		return err
	}
	err = Verify(io.TeeReader(source, file), descriptor)
	if err == nil {
		return file.Commit(path)
	}
	if !errors.Is(err, damage.ErrDamaged) {
		return errors.Join(err, file.Abort())
	}
	if err := file.Commit(receivedPath); err != nil {
		return err
	}
	return errors.Join(d.restoreFrom(receivedPath, descriptor), d.FS.Remove(receivedPath))
}

// Repair atomically replaces a damaged blob with the one that its parity restores. If that is impossible, it
// reports damage and changes nothing. Calls for one blob must not overlap.
func (d Directory) Repair(descriptor Descriptor) error {
	return d.restoreFrom(d.GetPath(descriptor), descriptor)
}

func (d Directory) restoreFrom(damagedPath string, descriptor Descriptor) error {
	file, err := d.FS.Open(damagedPath)
	if err != nil {
		return damage.ClassifyReadError(err)
	}
	if err = d.restoreWithOrder(file, descriptor, orderParityFirst); errors.Is(err, damage.ErrDamaged) {
		err = d.restoreWithOrder(file, descriptor, orderChecksumsFirst)
	}
	return errors.Join(err, file.Close())
}

func (d Directory) restoreWithOrder(file io.ReaderAt, descriptor Descriptor, order trailerOrder) error {
	return durable.WriteFile(d.FS, d.GetPath(descriptor), func(output io.Writer) error {
		encoder := newEncoder(output)
		for firstPage := int64(0); firstPage < descriptor.getPageCount(); firstPage += stripePageCount {
			stripe, err := restoreStripe(file, descriptor, firstPage, order)
			if err != nil {
				return err
			}
			contentBytes := min(int64(len(stripe)), descriptor.ContentBytes-firstPage*pageBytes)
			if _, err := encoder.Write(stripe[:contentBytes]); err != nil {
				return err
			}
		}
		restored, err := encoder.writeTrailer(descriptor.Number, order)
		if err == nil && restored != descriptor {
			return damage.Errorf("%s has more damage than its parity can repair", descriptor.GetName())
		}
		return err
	})
}

// restoreStripe returns the stripe that starts at firstPage. Each page that fails its checksum is replaced by the
// one that the parity gives, if that one passes.
func restoreStripe(file io.ReaderAt, descriptor Descriptor, firstPage int64, order trailerOrder) ([]byte, error) {
	pageCount := int(min(stripePageCount, descriptor.getPageCount()-firstPage))
	pages, trailer := make([]byte, pageCount*pageBytes), make([]byte, getTrailerBytes(int64(pageCount)))
	trailerOffset := descriptor.getPageCount()*pageBytes + getTrailerBytes(firstPage)
	_, pagesErr := damage.SalvagingReader{File: file}.ReadAt(pages, firstPage*pageBytes)
	_, trailerErr := damage.SalvagingReader{File: file}.ReadAt(trailer, trailerOffset)
	if firstPage == 0 && order == orderParityFirst {
		trailer = convertFirstTrailer(trailer, descriptor.getPageCount(), true)
	}
	getChecksum := func(index int) uint32 { return binary.LittleEndian.Uint32(trailer[index*checksumBytes:]) }
	for parityIndex := range min(parityPageCount, pageCount) {
		// syndrome becomes the XOR of the errors of the parity page and its pages.
		syndrome := getPage(trailer[pageCount*checksumBytes:], parityIndex)
		var damagedIndexes []int
		for index := parityIndex; index < pageCount; index += parityPageCount {
			subtle.XORBytes(syndrome, syndrome, getPage(pages, index))
			if crc32.Checksum(getPage(pages, index), checksumTable) != getChecksum(index) {
				damagedIndexes = append(damagedIndexes, index)
			}
		}
		// Two pages can be the ends of one range. More mean that the checksums are damaged, or that too much is.
		for _, index := range damagedIndexes {
			restorePage(getPage(pages, index), syndrome, getChecksum(index), len(damagedIndexes) <= 2)
		}
	}
	return pages, errors.Join(pagesErr, trailerErr)
}

// restorePage moves the errors of page from syndrome into it, if page then has checksum. Damage that starts inside a
// page can end inside the next page of the same parity, at an earlier offset. With maySplit, restorePage therefore also
// tries each suffix of syndrome.
func restorePage(page, syndrome []byte, checksum uint32, maySplit bool) {
	restored := make([]byte, pageBytes)
	subtle.XORBytes(restored, page, syndrome)
	for start := 0; start < pageBytes && (start == 0 || maySplit); start++ {
		if crc32.Checksum(restored, checksumTable) == checksum {
			copy(page, restored)
			clear(syndrome[start:])
			return
		}
		restored[start] = page[start]
	}
}
