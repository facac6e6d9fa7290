package lsm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/damage"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// The manifest file holds two equal copies, so that a damaged sector loses nothing. A copy is the length-prefixed
// encoding, padded so that its XXH64 ends a page. The tables cannot be read without it, so a spare file has a third
// copy. That file is written last, and may therefore be older or incomplete after a crash.
const (
	spareManifestFileName = "manifest-spare"
	manifestFileName      = "manifest"
	manifestPageBytes     = 4 << 10
	manifestChecksumBytes = 8
	manifestVersion       = 1

	// LaneCount is the number of independent writers of a tree.
	LaneCount     = 2
	keyspaceCount = 256
)

// ErrNoManifest means that a directory holds no tree, or has lost its manifest.
var ErrNoManifest = damage.Errorf("the state has no %s file", manifestFileName)

// Manifest lists the committed contents of a tree. It is immutable.
type Manifest struct {
	lanes          [LaneCount]lane
	keyspaces      [keyspaceCount]keyspace
	nextFileNumber uint64
}

// lane is what one writer has committed beside its rows.
type lane struct {
	metadata    []byte
	attachments []attachmentFile
}

type attachmentFile struct {
	name string
	*file
}

// GetMetadata returns the metadata of a lane's last commit. The caller must not modify it.
func (m *Manifest) GetMetadata(laneIndex int) []byte { return m.lanes[laneIndex].metadata }

// WithMetadata returns a manifest with other metadata for a lane.
func (m *Manifest) WithMetadata(laneIndex int, metadata []byte) *Manifest {
	changed := new(*m)
	changed.lanes[laneIndex].metadata = metadata
	return changed
}

// GetExpiry returns the committed expiry of a keyspace.
func (m *Manifest) GetExpiry(keyspace byte) Expiry { return m.keyspaces[keyspace].expiry }

// ListFiles returns the tables and the attachments.
func (m *Manifest) ListFiles() []blob.Descriptor {
	var descriptors []blob.Descriptor
	for listed := range m.iterateFiles {
		descriptors = append(descriptors, listed.Descriptor)
	}
	return descriptors
}

func (m *Manifest) listRuns() []*run {
	var runs []*run
	for index := range m.keyspaces {
		runs = append(runs, m.keyspaces[index].runs...)
	}
	return runs
}

func (m *Manifest) iterateFiles(yield func(*file) bool) {
	for _, listed := range listTables(m.listRuns()) {
		if !yield(listed.file) {
			return
		}
	}
	for index := range m.keyspaces {
		for _, shard := range m.keyspaces[index].filter.shards {
			if !yield(shard.file) {
				return
			}
		}
	}
	for _, lane := range m.lanes {
		for _, attachment := range lane.attachments {
			if !yield(attachment.file) {
				return
			}
		}
	}
}

// Encode returns the version byte, the next file number, the lanes, the keyspaces, and then each disk filter
// after the index of its keyspace.
func (m *Manifest) Encode() []byte {
	buffer := codec.AppendUint([]byte{manifestVersion}, m.nextFileNumber)
	for _, lane := range m.lanes {
		buffer = codec.AppendList(codec.AppendBytes(buffer, lane.metadata), lane.attachments, appendAttachment)
	}
	for _, keyspace := range m.keyspaces {
		buffer = codec.AppendList(codec.AppendUint(buffer, uint64(keyspace.expiry)), keyspace.runs, appendRun)
	}
	for index, keyspace := range m.keyspaces {
		if len(keyspace.filter.runIDs) > 0 {
			buffer = appendDiskFilter(append(buffer, byte(index)), keyspace.filter)
		}
	}
	return buffer
}

// DecodeManifest reverses Manifest.Encode.
func DecodeManifest(data []byte) (*Manifest, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("state manifest", manifestVersion)
	manifest := &Manifest{nextFileNumber: reader.ReadUint()}
	for index := range manifest.lanes {
		manifest.lanes[index].metadata = append([]byte(nil), reader.ReadBytes()...)
		manifest.lanes[index].attachments = codec.ReadList(reader, math.MaxInt, readAttachment)
	}
	for index := range manifest.keyspaces {
		manifest.keyspaces[index].expiry = Expiry(reader.ReadUint())
		manifest.keyspaces[index].runs = codec.ReadList(reader, math.MaxInt, readRun)
	}
	for reader.Len() > 0 && reader.Err() == nil {
		index := reader.ReadUint8()
		manifest.keyspaces[index].filter = readDiskFilter(reader)
	}
	return manifest, reader.Finish()
}

func appendAttachment(buffer []byte, attachment attachmentFile) []byte {
	return blob.AppendDescriptor(codec.AppendString(buffer, attachment.name), attachment.Descriptor)
}

func readAttachment(reader *codec.Reader) attachmentFile {
	return attachmentFile{name: reader.ReadString(), file: &file{Descriptor: blob.ReadDescriptor(reader)}}
}

func appendRun(buffer []byte, appended *run) []byte {
	return codec.AppendList(buffer, appended.tables, func(buffer []byte, listed *tableFile) []byte {
		buffer = table.AppendLayout(blob.AppendDescriptor(buffer, listed.file.Descriptor), &listed.Layout)
		return codec.AppendUint(codec.AppendUint(buffer, listed.purgeBucket), listed.lastBucket)
	})
}

func readRun(reader *codec.Reader) *run {
	return newRun(codec.ReadList(reader, math.MaxInt, func(reader *codec.Reader) *tableFile {
		listed := newTableFile(&file{Descriptor: blob.ReadDescriptor(reader)}, table.ReadLayout(reader))
		listed.purgeBucket, listed.lastBucket = reader.ReadUint(), reader.ReadUint()
		return listed
	}))
}

// WriteManifest makes manifest the durable contents of the tree in directory, which must hold its files.
func WriteManifest(fs vfs.FS, directory string, manifest *Manifest) error {
	// The names of the files must be durable before the manifest is.
	if err := durable.SyncDirectory(fs, directory); err != nil {
		return err
	}
	data := manifest.encodeCopy()
	if err := durable.WriteBytes(fs, fs.PathJoin(directory, manifestFileName), bytes.Repeat(data, 2)); err != nil {
		return err
	}
	writeSpareFile(fs, fs.PathJoin(directory, spareManifestFileName), data)
	return nil
}

func (m *Manifest) encodeCopy() []byte {
	data := codec.AppendBytes(nil, m.Encode())
	data = append(data, make([]byte, -(len(data)+manifestChecksumBytes)&(manifestPageBytes-1))...)
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data))
}

// writeSpareFile ignores errors, because the commit that data describes is durable already.
func writeSpareFile(fs vfs.FS, path string, data []byte) {
	if spare, err := fs.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = spare.Write(data)
		_ = errors.Join(spare.Sync(), spare.Close())
	}
}

// ReadManifest returns the manifest of the tree in directory, without opening the tree.
func ReadManifest(fileSystem vfs.FS, directory string) (*Manifest, error) {
	return readManifestFile(fileSystem, fileSystem.PathJoin(directory, manifestFileName))
}

// SalvageManifest is ReadManifest, but falls back to the spare file and then to copyPath, the tree's
// Options.ManifestCopyPath. Those may describe an earlier commit.
func SalvageManifest(fileSystem vfs.FS, directory, copyPath string) (*Manifest, error) {
	manifest, err := ReadManifest(fileSystem, directory)
	if !errors.Is(err, damage.ErrDamaged) {
		return manifest, err
	}
	for _, path := range []string{fileSystem.PathJoin(directory, spareManifestFileName), copyPath} {
		if spare, err := readManifestFile(fileSystem, path); err == nil {
			return spare, nil
		}
	}
	return manifest, err
}

func readManifestFile(fileSystem vfs.FS, path string) (*Manifest, error) {
	handle, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNoManifest
	}
	if err != nil {
		return nil, damage.ClassifyReadError(err)
	}
	defer handle.Close()
	info, err := handle.Stat()
	if err != nil {
		return nil, damage.ClassifyReadError(err)
	}
	data, err := io.ReadAll(io.NewSectionReader(damage.SalvagingReader{File: handle}, 0, info.Size()))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	// The file's length does not locate the second copy, since it may have changed too.
	for start := 0; start < len(data); start += manifestPageBytes {
		stored := data[start:]
		reader := codec.NewReader(stored)
		encoded := reader.ReadBytes()
		end := len(stored) - reader.Len()
		end += -(end + manifestChecksumBytes) & (manifestPageBytes - 1)
		if reader.Err() == nil && end+manifestChecksumBytes <= len(stored) &&
			xxhash.Sum64(stored[:end]) == binary.LittleEndian.Uint64(stored[end:]) {
			return DecodeManifest(encoded)
		}
	}
	return nil, damage.Errorf("both copies in %s have a checksum mismatch", path)
}
