package continuous

import (
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/archive"
)

// An end marker is a logObject without entries, in markerDirectory. It is stored after the object that has extended
// the archive to its point, and has the time of that object. It shows a loss of the newest object, which no successor
// can, and is a second copy of its revocations.
const markerNameFormat = markerDirectory + "/%016x-%016x-%d.end"

func newEndMarker(end point, endTime time.Time) logObject {
	return logObject{start: end, end: end, time: endTime}
}

func (o logObject) isEndMarker() bool { return o.start == o.end }

func parseMarkerName(info archive.ObjectInfo) (marker logObject, isValid bool) {
	var end point
	var milliseconds int64
	_, err := fmt.Sscanf(info.Name, markerNameFormat, &end.index, &end.tag, &milliseconds)
	marker = newEndMarker(end, time.UnixMilli(milliseconds).UTC())
	marker.storeTime = info.ModificationTime
	return marker, err == nil && marker.getName() == info.Name
}

// requestEndMarker is called after the upload of an object that ends at end.
func (s *uploaderState) requestEndMarker(end point, endTime time.Time) {
	if end.index <= s.marker.end.index {
		return
	}
	// A restore needs the time of the last write, also if later entries have no stamp.
	if s.isMarkerPending && !newEndMarker(end, endTime).hasStamp() {
		endTime = s.marker.time
	}
	s.marker, s.isMarkerPending = newEndMarker(end, endTime), true
}

// maintainEndMarker runs beside the uploads of the log, so that it adds nothing to their lag.
func (u *Uploader) maintainEndMarker(ctx context.Context) {
	for timing.Sleep(ctx, tickInterval) {
		if u.storeEndMarker(ctx) != nil {
			timing.Sleep(ctx, uploadInterval)
		}
	}
}

func (u *Uploader) storeEndMarker(ctx context.Context) error {
	state := u.getState()
	if !state.isMarkerPending {
		return nil
	}
	data := codec.AppendBytes([]byte{logObjectVersion}, u.EncodeRevocations())
	err := u.Repository.writeObject(ctx, state.marker.getName(), data)
	u.updateState(func(s *uploaderState) {
		if s.markerErr = err; err == nil && s.marker == state.marker {
			s.isMarkerPending = false
		}
	})
	return err
}

// listRedundantMarkers returns the names of the end markers of t that a later one with a time replaces.
func (t Timeline) listRedundantMarkers() (names []string) {
	var lastIndex uint64
	for _, marker := range t.markers {
		if marker.hasStamp() {
			lastIndex = max(lastIndex, marker.end.index)
		}
	}
	for _, marker := range t.markers {
		if marker.end.index < lastIndex {
			names = append(names, marker.getName())
		}
	}
	return names
}
