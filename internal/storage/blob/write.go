package blob

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"hash"
	"hash/crc32"
	"io"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// encoder turns content into the bytes of a blob file.
type encoder struct {
	output       io.Writer
	hasher       hash.Hash
	contentBytes int64
	page         []byte
	// stripePages counts the pages that parity covers.
	stripePages int
	parity      []byte
	trailer     []byte
}

func newEncoder(output io.Writer) *encoder {
	hasher := sha256.New()
	return &encoder{output: io.MultiWriter(hasher, output), hasher: hasher, page: make([]byte, 0, pageBytes)}
}

func (e *encoder) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		count := min(len(rest), pageBytes-len(e.page))
		e.page, rest = append(e.page, rest[:count]...), rest[count:]
		if len(e.page) < pageBytes {
			break
		}
		if err := e.writePage(); err != nil {
			return 0, err
		}
	}
	e.contentBytes += int64(len(data))
	return len(data), nil
}

func (e *encoder) writePage() error {
	page := e.page[:pageBytes]
	clear(page[len(e.page):])
	e.page = e.page[:0]
	e.trailer = binary.LittleEndian.AppendUint32(e.trailer, crc32.Checksum(page, checksumTable))
	if e.stripePages < parityPageCount {
		e.parity = append(e.parity, page...)
	} else {
		parityPage := getPage(e.parity, e.stripePages%parityPageCount)
		subtle.XORBytes(parityPage, parityPage, page)
	}
	e.stripePages++
	if e.stripePages == stripePageCount {
		e.endStripe()
	}
	_, err := e.output.Write(page)
	return err
}

func getPage(pages []byte, index int) []byte { return pages[index*pageBytes:][:pageBytes] }

func (e *encoder) endStripe() {
	e.trailer = append(e.trailer, e.parity...)
	e.parity, e.stripePages = e.parity[:0], 0
}

// writeTrailer ends the file, and returns its descriptor.
func (e *encoder) writeTrailer(number uint64, order trailerOrder) (Descriptor, error) {
	if len(e.page) > 0 {
		if err := e.writePage(); err != nil {
			return Descriptor{}, err
		}
	}
	e.endStripe()
	if order == orderParityFirst {
		pageCount := Descriptor{ContentBytes: e.contentBytes}.getPageCount()
		first := e.trailer[:getTrailerBytes(min(pageCount, stripePageCount))]
		copy(first, convertFirstTrailer(first, pageCount, false))
	}
	_, err := e.output.Write(e.trailer)
	return Descriptor{Number: number, ContentBytes: e.contentBytes, Digest: [sha256.Size]byte(e.hasher.Sum(nil))}, err
}

// Writer writes the content of a new blob.
type Writer struct {
	*encoder
	directory Directory
	number    uint64
	file      *durable.PendingFile
}

// CreateBlob starts the blob with the given number. The caller calls Finish or Abort.
func (d Directory) CreateBlob(number uint64) (*Writer, error) {
	file, err := durable.CreatePendingFile(d.FS, d.GetTemporaryPath(number))
	if err != nil {
		return nil, err
	}
	return &Writer{encoder: newEncoder(file), directory: d, number: number, file: file}, nil
}

// Finish syncs and names the blob. It is durable once the caller has synced the directory.
func (w *Writer) Finish() (Descriptor, error) {
	descriptor, err := w.writeTrailer(w.number, orderParityFirst)
	if err != nil {
		return descriptor, errors.Join(err, w.Abort())
	}
	return descriptor, w.file.Commit(w.directory.GetPath(descriptor))
}

// Abort removes the partial blob.
func (w *Writer) Abort() error { return w.file.Abort() }
