package storagetest

import (
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// CrashRecorder records what a power loss before each write to FS could leave.
type CrashRecorder struct {
	FS vfs.FS
	// Images has three images for each write: with none, half and all of the unsynced data.
	Images []*vfs.MemFS
}

// NewCrashRecorder returns a recorder whose FS writes to memory, which must be crashable.
func NewCrashRecorder(memory *vfs.MemFS) *CrashRecorder {
	var mutex sync.Mutex
	recorder, random := &CrashRecorder{}, rand.New(rand.NewPCG(1, 1))
	recorder.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for percent := 0; percent <= 100 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite; percent += 50 {
			image := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			recorder.Images = append(recorder.Images, image)
		}
		return nil
	}))
	return recorder
}
