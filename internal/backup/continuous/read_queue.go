package continuous

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// In each probeInterval, the leader reads up to maxReadObjectCount of the objects that a restore needs, and on average
// up to maxReadBytes.
const (
	maxReadObjectCount = 8
	maxReadBytes       = 256 << 10
)

// readQueue has the objects that the present pass over a base backup and its log has not read yet.
type readQueue struct {
	baseName string
	names    []string
	// excessBytes is what earlier probes have read beyond maxReadBytes.
	excessBytes int
}

// readNextObjects reports whether it has found an object missing or corrupt.
func (u *Uploader) readNextObjects(ctx context.Context, state uploaderState) (isCorrupt bool) {
	queue, required := &u.readQueue, state.required
	if required.base.time.IsZero() {
		return false
	}
	if baseName := required.base.getName(); len(queue.names) == 0 || queue.baseName != baseName {
		names := slices.Concat(
			[]string{baseName}, listPartNames(required.files...), listLogNames(state.requiredLog, required.base))
		// The next base backup can end a pass early, so a fixed order would never reach some files.
		queue.baseName, queue.names = baseName, selectRandom(names, len(names))
	}
	queue.excessBytes = max(queue.excessBytes-maxReadBytes, 0)
	for count := 0; count < maxReadObjectCount && len(queue.names) > 0 && queue.excessBytes < maxReadBytes; count++ {
		name := queue.names[0]
		data, err := u.Repository.objects.ReadObject(ctx, name)
		queue.names, queue.excessBytes = queue.names[1:], queue.excessBytes+len(data)
		if ignoreCorruption(err) != nil {
			return false // The next pass repeats it.
		} else if err != nil {
			u.Logger.Warn("an object of the newest backup is missing or corrupt; taking a base backup", "error", err)
			u.updateState(func(s *uploaderState) {
				s.corruptNames, s.gapTime = append(slices.Clip(s.corruptNames), name), cmp.Or(s.gapTime, time.Now())
			})
			return true
		}
	}
	return false
}
