package companylog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The layout of a frame in package wal.
const (
	blockBytes         = 4096
	frameHeaderBytes   = 84
	numberOffset       = 16
	payloadBytesOffset = 40
)

// damageEndMarker zeroes the first block of the end marker that covers the frame number.
func (n *testNode) damageEndMarker(number uint64) {
	t, path := n.cluster.t, n.disk.fs.PathJoin(logDirectory, currentDirectory, "end-marker")
	file, err := n.disk.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	contents, err := io.ReadAll(file)
	require.NoError(t, err)
	offset := 0
	for offset+blockBytes < len(contents) && binary.LittleEndian.Uint64(contents[offset+numberOffset:]) != number {
		offset += blockBytes
	}
	require.Equal(t, number, binary.LittleEndian.Uint64(contents[offset+numberOffset:]))
	_, err = file.WriteAt(make([]byte, blockBytes), int64(offset))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

// damageFramesAfter damages the payload and the parity of each frame after number, in a log of one segment whose frames
// have two blocks. The headers stay intact.
func (n *testNode) damageFramesAfter(number uint64) {
	t, path := n.cluster.t, n.disk.fs.PathJoin(logDirectory, currentDirectory, "00000001.wal")
	file, err := n.disk.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	contents, err := io.ReadAll(file)
	require.NoError(t, err)
	for start := int(number) * 2 * blockBytes; start < len(contents); start += 2 * blockBytes {
		require.EqualValues(t, start/(2*blockBytes)+1, binary.LittleEndian.Uint64(contents[start+numberOffset:]))
		contents[start+frameHeaderBytes+10] ^= 1
		contents[start+blockBytes+frameHeaderBytes+20] ^= 1
	}
	_, err = file.WriteAt(contents, 0)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

// damageBlocksOfFrame passes each block of the frame that holds record to damageBlock, and stores the result.
func (n *testNode) damageBlocksOfFrame(record string, damageBlock func(blockIndex int, block []byte)) {
	t, directory := n.cluster.t, n.disk.fs.PathJoin(logDirectory, currentDirectory)
	names, err := n.disk.fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		file, err := n.disk.fs.OpenReadWrite(n.disk.fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		contents, err := io.ReadAll(file)
		require.NoError(t, err)
		recordOffset := bytes.Index(contents, []byte(record))
		for start := 0; start <= recordOffset; {
			payloadBytes := int(binary.LittleEndian.Uint64(contents[start+payloadBytesOffset:]))
			blockCount := (2*frameHeaderBytes+payloadBytes+blockBytes-1)/blockBytes + 1
			frame := contents[start:][:blockCount*blockBytes]
			if start += len(frame); start > recordOffset {
				for blockIndex := range blockCount {
					damageBlock(blockIndex, frame[blockIndex*blockBytes:][:blockBytes])
				}
				_, err = file.WriteAt(contents, 0)
				require.NoError(t, err)
				require.NoError(t, file.Sync())
			}
		}
		require.NoError(t, file.Close())
		if recordOffset >= 0 {
			return
		}
	}
	t.Fatalf("the log of node %s lacks record %.20q", n.name, record)
}
