package continuous

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/blob"
)

// partBytes is the length of each object of a storedFile but the last. An upload to S3 buffers a whole object.
const partBytes = 16 << 20

// maxSampleBytes limits what one base backup reads back.
const maxSampleBytes = 1 << 30

// storedFile is a file of a base backup. Its objects are named files/ID-PART.
type storedFile struct {
	id   string
	size int64
}

// getStateFile names a state file after its contents, so that base backups share it.
func (r *Repository) getStateFile(descriptor blob.Descriptor) storedFile {
	var words [4]uint64
	_, _ = binary.Decode(descriptor.Digest[:], binary.BigEndian, &words) // The lengths are equal.
	key := r.secret.DeriveKey("backup file v1", words[:]...)
	return storedFile{fmt.Sprintf("%x", key[:16]), descriptor.GetFileBytes()}
}

func (f storedFile) getPartName(offset int64) string {
	return fmt.Sprintf("%s/%s-%d", fileDirectory, f.id, offset/partBytes)
}

func (f storedFile) listPartNames() (names []string) {
	for offset := int64(0); offset < f.size; offset += partBytes {
		names = append(names, f.getPartName(offset))
	}
	return names
}

// partSet holds the objects of fileDirectory by name.
type partSet map[string]archive.ObjectInfo

func (r *Repository) listParts(ctx context.Context) (partSet, error) {
	infos, err := r.objects.ListObjects(ctx, archive.KeyRange{Directory: fileDirectory})
	parts := partSet{}
	for _, info := range infos {
		parts[fileDirectory+"/"+info.Name] = info
	}
	return parts, err
}

func (p partSet) containsFiles(files ...storedFile) bool {
	for _, file := range files {
		for _, name := range file.listPartNames() {
			if _, isStored := p[name]; !isStored {
				return false
			}
		}
	}
	return true
}

// uploadFile stores what copyFile writes. It stores the last part only if copyFile succeeds, so a file that turns out
// to be corrupt is never complete.
func (r *Repository) uploadFile(ctx context.Context, id string, copyFile func(io.Writer) error) (storedFile, error) {
	writer := &partWriter{file: storedFile{id: id}}
	writer.writeObject = func(name string, data []byte) error { return r.writeObject(ctx, name, data) }
	err := copyFile(writer)
	if err == nil {
		err = writer.flushPart()
	}
	return writer.file, err
}

type partWriter struct {
	file        storedFile
	writeObject func(name string, data []byte) error
	buffer      bytes.Buffer
}

func (w *partWriter) Write(data []byte) (int, error) {
	for w.buffer.Write(data); w.buffer.Len() > partBytes; {
		if err := w.flushPart(); err != nil {
			// Not wrapped: the caller would take a store's EIO for corruption of the file that it reads.
			return 0, fmt.Errorf("upload: %s", err.Error())
		}
	}
	return len(data), nil
}

func (w *partWriter) flushPart() error {
	name, part := w.file.getPartName(w.file.size), w.buffer.Next(partBytes)
	w.file.size += int64(len(part))
	return w.writeObject(name, part)
}

// readFile passes file to consume. A failed download takes precedence over the error of consume, which takes it for
// corruption.
func (r *Repository) readFile(ctx context.Context, file storedFile, consume func(open func() io.Reader) error) error {
	var downloadErr error
	readObject := func(name string) ([]byte, error) {
		data, err := r.objects.ReadObject(ctx, name)
		downloadErr = cmp.Or(downloadErr, err)
		return data, err
	}
	open := func() io.Reader { return &partReader{names: file.listPartNames(), readObject: readObject} }
	if err := consume(open); err != nil {
		return cmp.Or(downloadErr, err)
	}
	return nil
}

// listIntactParts is listParts, without the corrupt ones among a random sample of the parts of files. Every later base
// backup would otherwise share such a part.
func (r *Repository) listIntactParts(ctx context.Context, files []storedFile) (partSet, error) {
	parts, err := r.listParts(ctx)
	var names []string
	for _, file := range files {
		if parts.containsFiles(file) {
			names = append(names, file.listPartNames()...)
		}
	}
	byteCount := 0
	for _, index := range rand.Perm(len(names)) {
		if err != nil || byteCount >= maxSampleBytes {
			break
		}
		data, readErr := r.objects.ReadObject(ctx, names[index])
		if readErr != nil {
			delete(parts, names[index])
		}
		byteCount, err = byteCount+len(data), ignoreCorruption(readErr)
	}
	return parts, err
}

type partReader struct {
	names      []string
	readObject func(name string) ([]byte, error)
	part       bytes.Reader
}

func (r *partReader) Read(buffer []byte) (int, error) {
	if r.part.Len() == 0 && len(r.names) > 0 {
		data, err := r.readObject(r.names[0])
		if err != nil {
			return 0, err
		}
		r.part.Reset(data)
		r.names = r.names[1:]
	}
	return r.part.Read(buffer)
}
