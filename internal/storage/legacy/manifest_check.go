package legacy

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// Pebble's manifest has LevelDB's log format: blocks of chunks, each a masked CRC-32C of its type and
// payload, a 16-bit payload length, the type and the payload. Package record reads the format, but cannot
// continue after an invalid chunk.
const (
	manifestBlockBytes = 32 << 10
	chunkHeaderBytes   = 7
	checksumMask       = 0xa282ead8

	// A record is one chunk of fullChunkType, or reaches from one of firstChunkType to one of lastChunkType.
	fullChunkType  = 1
	firstChunkType = 2
	lastChunkType  = 4

	// sectorBytes is the smallest unit that a disk writes or loses as a whole.
	sectorBytes = 512

	// initialManifestName is the manifest of a new database. It starts with no table.
	initialManifestName = "MANIFEST-000001"
)

// checkManifest reports damage where Pebble would open an earlier flush or an empty database without an
// error, and delete the later tables. Pebble takes any invalid record for an incomplete write, but it syncs
// each record, so only the last can be one.
func checkManifest(fs vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fs)
	if err != nil {
		return err
	}
	if !description.Exists {
		names, err := fs.List(directory)
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
			return damage.Errorf("there are tables, but no marker names a manifest")
		}
		return err
	}
	path := description.ManifestFilename
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	manifest, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	validBytes, recordCount := 0, 0
	for chunkBytes := measureChunk(manifest); chunkBytes > 0; chunkBytes = measureChunk(manifest[validBytes:]) {
		if chunkType := manifest[validBytes+chunkHeaderBytes-1]; chunkType == fullChunkType || chunkType == lastChunkType {
			recordCount++
		}
		validBytes += chunkBytes
		if paddingBytes := manifestBlockBytes - validBytes%manifestBlockBytes; paddingBytes < chunkHeaderBytes {
			validBytes = min(validBytes+paddingBytes, len(manifest))
		}
	}
	// A later manifest lists the tables in its first record and the sequence number in its second, and is used only
	// once both are synced. Without that number, Pebble hides rows, which reappear among later ones.
	if recordCount < 2 && fs.PathBase(path) != initialManifestName {
		return damage.Errorf("%s has %d valid records, expected at least 2", path, recordCount)
	}
	for offset := validBytes; offset+chunkHeaderBytes <= len(manifest); offset++ {
		chunkType := manifest[offset+chunkHeaderBytes-1]
		if (chunkType == fullChunkType || chunkType == firstChunkType) && measureChunk(manifest[offset:]) > 0 {
			return damage.Errorf("%s has an invalid record at offset %d, before a valid one", path, validBytes)
		}
	}
	if isCompleteChunk(manifest, validBytes) {
		return damage.Errorf("%s has a complete, invalid record at offset %d", path, validBytes)
	}
	return nil
}

// isCompleteChunk reports whether the invalid chunk at start was written in full. An incomplete write
// ends early, or leaves zeros in place of a sector.
func isCompleteChunk(manifest []byte, start int) bool {
	// The last chunk, and each of a record's other chunks, reaches to the end of its block's data.
	chunk := manifest[start:min(len(manifest), start-start%manifestBlockBytes+manifestBlockBytes)]
	if len(chunk) < chunkHeaderBytes {
		return false
	}
	if hasValidChecksum(chunk) {
		return true // Only its length is wrong.
	}
	end := start + chunkHeaderBytes + int(binary.LittleEndian.Uint16(chunk[4:]))
	if end > start+len(chunk) {
		return false
	}
	for offset := start; offset < end; offset += sectorBytes - offset%sectorBytes {
		sector := manifest[offset:min(len(manifest), offset-offset%sectorBytes+sectorBytes)]
		if !slices.ContainsFunc(sector, func(value byte) bool { return value != 0 }) {
			return false
		}
	}
	return true
}

// measureChunk returns the length of the valid chunk that data starts with, or 0.
func measureChunk(data []byte) int {
	if len(data) < chunkHeaderBytes {
		return 0
	}
	end := chunkHeaderBytes + int(binary.LittleEndian.Uint16(data[4:]))
	if end > min(len(data), manifestBlockBytes) || !hasValidChecksum(data[:end]) {
		return 0
	}
	return end
}

func hasValidChecksum(chunk []byte) bool {
	checksum := crc32.Checksum(chunk[chunkHeaderBytes-1:], crc32.MakeTable(crc32.Castagnoli))
	return binary.LittleEndian.Uint32(chunk) == bits.RotateLeft32(checksum, -15)+checksumMask
}
