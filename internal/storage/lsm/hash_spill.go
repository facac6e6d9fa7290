package lsm

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

const (
	hashBytes       = 8
	spillChunkBytes = 64 << 10
)

// hashSpill sorts hashes by shard, through a temporary file.
type hashSpill struct {
	fs        vfs.FS
	path      string
	file      vfs.File
	fileBytes int64
	shards    []spilledShard
}

type spilledShard struct {
	chunks []spilledChunk
	// buffer holds the hashes after the last chunk.
	buffer []byte
}

type spilledChunk struct {
	offset   int64
	checksum uint64
}

func createHashSpill(tree *Tree, shardCount int) (*hashSpill, error) {
	path := tree.files.GetTemporaryPath(tree.nextFileNumber.Add(1) - 1)
	file, err := tree.files.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return &hashSpill{fs: tree.files.FS, path: path, file: file, shards: make([]spilledShard, shardCount)}, err
}

func (s *hashSpill) addHash(hash table.KeyHash) error {
	shard := &s.shards[getShardIndex(hash, len(s.shards))]
	shard.buffer = binary.LittleEndian.AppendUint64(shard.buffer, uint64(hash))
	if len(shard.buffer) < spillChunkBytes {
		return nil
	}
	shard.chunks = append(shard.chunks, spilledChunk{offset: s.fileBytes, checksum: xxhash.Sum64(shard.buffer)})
	_, err := s.file.WriteAt(shard.buffer, s.fileBytes)
	s.fileBytes += spillChunkBytes
	shard.buffer = shard.buffer[:0]
	return err
}

func (s *hashSpill) buildFilter(shardIndex int) (filter table.Filter, keyCount int, err error) {
	shard := s.shards[shardIndex]
	keyCount = (len(shard.chunks)*spillChunkBytes + len(shard.buffer)) / hashBytes
	filter = table.NewFilter(keyCount)
	addHashes := func(hashes []byte) {
		for hash := range slices.Chunk(hashes, hashBytes) {
			filter.AddHash(table.KeyHash(binary.LittleEndian.Uint64(hash)))
		}
	}
	addHashes(shard.buffer)
	buffer := make([]byte, spillChunkBytes)
	for _, chunk := range shard.chunks {
		if _, err := s.file.ReadAt(buffer, chunk.offset); xxhash.Sum64(buffer) != chunk.checksum {
			// The committed files are intact, so this is no damage.
			return nil, 0, errors.Join(errors.New("temporary file "+s.path+" has a checksum mismatch"), err)
		}
		addHashes(buffer)
	}
	return filter, keyCount, nil
}

func (s *hashSpill) remove() error { return errors.Join(s.file.Close(), s.fs.Remove(s.path)) }
