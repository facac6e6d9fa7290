package companylog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The layout of a frame in package wal.
const (
	blockBytes         = 4096
	frameHeaderBytes   = 84
	numberOffset       = 16
	payloadBytesOffset = 40
	sectorBytes        = 512
	copySlotBytes      = 2 * blockBytes
	copyFileName       = "frame-copies"
)

func listSegments(t *testing.T, fileSystem vfs.FS) []string {
	names, err := fileSystem.List(fileSystem.PathJoin(logDirectory, currentDirectory))
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })
}

// editLogFile lets edit change the contents of a file of the current log, if that exists.
func editLogFile(t *testing.T, fileSystem vfs.FS, name string, edit func(contents []byte)) {
	path := fileSystem.PathJoin(logDirectory, currentDirectory, name)
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	contents, err := io.ReadAll(file)
	require.NoError(t, err)
	edit(contents)
	_, err = file.WriteAt(contents, 0)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

// damageCopies zeroes the first sector of each copy of a frame, so that none restores its frame.
func damageCopies(t *testing.T, fileSystem vfs.FS) {
	editLogFile(t, fileSystem, copyFileName, func(ring []byte) {
		for slot := range slices.Chunk(ring, copySlotBytes) {
			clear(slot[:sectorBytes])
		}
	})
}

// damageEndMarker zeroes the first block of the end marker that covers the frame number.
func (n *testNode) damageEndMarker(number uint64) {
	editLogFile(n.cluster.t, n.disk.fs, "end-marker", func(contents []byte) {
		offset := 0
		for offset+blockBytes < len(contents) && binary.LittleEndian.Uint64(contents[offset+numberOffset:]) != number {
			offset += blockBytes
		}
		require.Equal(n.cluster.t, number, binary.LittleEndian.Uint64(contents[offset+numberOffset:]))
		clear(contents[offset:][:blockBytes])
	})
}

// damageFramesAfter damages the payload, the parity and the copy of each frame after number, in a log of one segment
// whose frames have two blocks. The headers stay intact.
func (n *testNode) damageFramesAfter(number uint64) {
	t := n.cluster.t
	editLogFile(t, n.disk.fs, "00000001.wal", func(contents []byte) {
		for start := int(number) * 2 * blockBytes; start < len(contents); start += 2 * blockBytes {
			require.EqualValues(t, start/(2*blockBytes)+1, binary.LittleEndian.Uint64(contents[start+numberOffset:]))
			contents[start+frameHeaderBytes+10] ^= 1
			contents[start+blockBytes+frameHeaderBytes+20] ^= 1
		}
	})
	damageCopies(t, n.disk.fs)
}

// damageBlocksOfFrame passes each block of the frame that holds record to damageBlock, and stores the result. It
// also damages the copies.
func (n *testNode) damageBlocksOfFrame(record string, damageBlock func(blockIndex int, block []byte)) {
	t, directory := n.cluster.t, n.disk.fs.PathJoin(logDirectory, currentDirectory)
	damageCopies(t, n.disk.fs)
	for _, name := range listSegments(t, n.disk.fs) {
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
