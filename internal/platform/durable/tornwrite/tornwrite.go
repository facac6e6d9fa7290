// Package tornwrite models a power loss while several writes are in flight, for tests and the simulator.
package tornwrite

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

const (
	blockBytes  = 4096
	sectorBytes = 512
)

// Model says what a power loss can leave of a block in flight.
type Model uint8

const (
	// AtomicSectors leaves each sector old or new, as NVMe promises.
	AtomicSectors Model = iota
	// RandomBlocks can also turn a block into random bytes.
	RandomBlocks
)

// ApplyPartially copies a random part of the changes in a directory of completed to target, which holds that directory
// before the writes. Each changed block independently stays old, becomes new, or is torn. A new file can be absent. The
// result depends only on the files and on random.
func (m Model) ApplyPartially(target, completed vfs.FS, directory string, random *rand.Rand) error {
	names, err := completed.List(directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	completedPercent := []int{20, 50, 70, 90}[random.IntN(4)]
	for _, name := range names {
		path := completed.PathJoin(directory, name)
		newData, err := readFile(completed, path)
		oldData, oldErr := readFile(target, path)
		isNewFile := errors.Is(oldErr, fs.ErrNotExist)
		if err != nil || oldErr != nil && !isNewFile {
			return errors.Join(err, oldErr)
		}
		if bytes.Equal(oldData, newData) || isNewFile && random.IntN(4) == 0 {
			continue
		}
		data := make([]byte, len(newData))
		copy(data, oldData)
		for start := 0; start < len(data); start += blockBytes {
			block, newBlock := data[start:min(start+blockBytes, len(data))], newData[start:]
			if bytes.HasPrefix(newBlock, block) || random.IntN(100) < completedPercent {
				copy(block, newBlock)
			} else {
				m.tearBlock(block, newBlock, random)
			}
		}
		if err := durable.WriteBytes(target, path, data); err != nil {
			return err
		}
	}
	return nil
}

func (m Model) tearBlock(block, newBlock []byte, random *rand.Rand) {
	switch outcome := random.IntN(3); {
	case outcome == 0, outcome == 1 && m == AtomicSectors:
		for start := 0; start < len(block); start += sectorBytes {
			if random.IntN(2) == 0 {
				copy(block[start:min(start+sectorBytes, len(block))], newBlock[start:])
			}
		}
	case outcome == 1:
		for i := range block {
			block[i] = byte(random.Uint32())
		}
	}
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}
