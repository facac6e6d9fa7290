package continuous

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage"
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
	return storedFile{r.getFileID(descriptor.Digest), descriptor.GetFileBytes()}
}

// getFileID takes the SHA-256 of a file.
func (r *Repository) getFileID(digest [32]byte) string {
	var words [4]uint64
	_, _ = binary.Decode(digest[:], binary.BigEndian, &words) // The lengths are equal.
	key := r.secret.DeriveKey("backup file v1", words[:]...)
	return fmt.Sprintf("%x", key[:16])
}

func (f storedFile) getPartName(offset int64) string {
	return fmt.Sprintf("%s/%s-%d", fileDirectory, f.id, offset/partBytes)
}

// getDuplicate returns the second copy that a state file has once base backups share it.
func (f storedFile) getDuplicate() storedFile { return storedFile{f.id + ".duplicate", f.size} }

func listPartNames(files ...storedFile) (names []string) {
	for _, file := range files {
		for offset := int64(0); offset < file.size; offset += partBytes {
			names = append(names, file.getPartName(offset))
		}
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

func (p partSet) containsName(name string) bool {
	_, isStored := p[name]
	return isStored
}

func (p partSet) containsFiles(files ...storedFile) bool {
	return !slices.ContainsFunc(listPartNames(files...), func(name string) bool { return !p.containsName(name) })
}

// uploadFile stores what copyFile writes. It stores the last part only if copyFile succeeds, so a file that turns out
// to be corrupt is never complete.
func (r *Repository) uploadFile(ctx context.Context, id string, copyFile func(io.Writer) error) (storedFile, error) {
	writer := &partWriter{file: storedFile{id: id}}
	writer.writeObject = func(name string, data []byte) error { return r.writeObject(ctx, name, data) }
	err := copyFile(io.MultiWriter(r.segments[storage.PrivateChain].NewMeter(ctx), writer))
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

// readPart reads a missing or corrupt part from the duplicate.
func (r *Repository) readPart(ctx context.Context, file storedFile, offset int64) ([]byte, error) {
	data, err := r.objects.ReadObject(ctx, file.getPartName(offset))
	if errors.Is(err, storage.ErrDamaged) {
		duplicate, duplicateErr := r.objects.ReadObject(ctx, file.getDuplicate().getPartName(offset))
		if !errors.Is(duplicateErr, storage.ErrDamaged) {
			return duplicate, duplicateErr
		}
	}
	return data, err
}

// readStateFile passes a state file to receive, which must verify its digest. If a part has no intact copy, receive
// gets the unauthenticated plaintext of the corrupt one, for the file's parity to repair.
func (r *Repository) readStateFile(ctx context.Context, file storedFile, receive func(io.Reader) error) error {
	var damageErr, outageErr error
	readPart := func(offset int64) ([]byte, error) {
		data, err := r.readPart(ctx, file, offset)
		if errors.Is(err, storage.ErrDamaged) {
			damageErr, data = cmp.Or(damageErr, err), make([]byte, min(partBytes, file.size-offset))
			err = r.objects.SalvageObject(ctx, file.getPartName(offset), data)
		}
		outageErr = cmp.Or(outageErr, ignoreCorruption(err))
		return data, err
	}
	if err := receive(&partReader{size: file.size, readPart: readPart}); err != nil {
		return cmp.Or(outageErr, damageErr, err)
	}
	return nil
}

// readFile passes file to consume. A failed download takes precedence over the error of consume, which takes it for
// corruption.
func (r *Repository) readFile(ctx context.Context, file storedFile, consume func(open func() io.Reader) error) error {
	var downloadErr error
	readPart := func(offset int64) ([]byte, error) {
		data, err := r.readPart(ctx, file, offset)
		downloadErr = cmp.Or(downloadErr, err)
		return data, err
	}
	open := func() io.Reader { return &partReader{size: file.size, readPart: readPart} }
	if err := consume(open); err != nil {
		return cmp.Or(downloadErr, err)
	}
	return nil
}

type partReader struct {
	offset, size int64
	readPart     func(offset int64) ([]byte, error)
	part         bytes.Reader
}

func (r *partReader) Read(buffer []byte) (int, error) {
	if r.part.Len() == 0 && r.offset < r.size {
		data, err := r.readPart(r.offset)
		if err != nil {
			return 0, err
		}
		r.part.Reset(data)
		r.offset += partBytes
	}
	return r.part.Read(buffer)
}
