package continuous

import (
	"cmp"
	"encoding/json"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// maxStampSearchBytes of log are searched for the first entry with a stamp.
const maxStampSearchBytes = 64 << 10

// progress is the contents of Uploader.ProgressFile. It dates the lag after a restart while the archive cannot be
// listed. No upload depends on it, and a stale or missing one only overstates the lag.
type progress struct {
	ArchivedIndex uint64 `json:"archived_index"`
	// PendingTime is the start of the lag during an outage or a gap, and otherwise zero.
	PendingTime time.Time `json:"pending_time,omitzero"`
	// Lag is the age of PendingTime when the file was written. It stays a lower bound if the clock is then set back.
	Lag time.Duration `json:"lag_ns,omitzero"`
}

// getLastKnownIndex returns the archived index, or the stored one until the archive has been listed.
func (s uploaderState) getLastKnownIndex() uint64 {
	return cmp.Or(s.archived.index, s.stored.ArchivedIndex)
}

func (u *Uploader) loadProgress() {
	file, err := u.FS.Open(u.ProgressFile)
	if err != nil {
		return
	}
	defer file.Close()
	if stored := (progress{}); json.NewDecoder(file).Decode(&stored) == nil {
		u.updateState(func(s *uploaderState) {
			if s.stored = stored; !stored.PendingTime.IsZero() {
				s.pendingIndex = stored.ArchivedIndex + 1
				s.pendingTime = getEarlierTime(convertToMonotonic(stored.PendingTime), time.Now().Add(-stored.Lag))
			}
		})
	}
}

// storeProgress writes the file if it has changed. A failed write, as on a full disk, is repeated by the next call.
func (u *Uploader) storeProgress() {
	state := u.getState()
	current := progress{ArchivedIndex: state.getLastKnownIndex(), PendingTime: state.gapTime}
	if state.logErr != nil || state.archived.index == 0 {
		current.PendingTime = cmp.Or(state.gapTime, state.pendingTime)
	}
	current.Lag = getAge(current.PendingTime)
	data, _ := json.Marshal(current) // No field can fail.
	if current != state.stored && durable.WriteBytes(u.FS, u.ProgressFile, data) == nil {
		u.updateState(func(s *uploaderState) { s.stored = current })
	}
}

// datePendingEntries takes pendingTime from the log, because the entries can be older than this process.
func (u *Uploader) datePendingEntries(trimIndex, lastIndex uint64) {
	archivedIndex := u.getState().getLastKnownIndex()
	// An empty or unreadable range leaves the time at which this process has first seen the entries.
	entries, _ := u.Log.ReadCommitted(max(archivedIndex, trimIndex)+1, lastIndex+1, maxStampSearchBytes)
	for _, entry := range entries {
		if stampTime := replica.GetLogEntryTime(entry.Data); !stampTime.IsZero() && stampTime.Before(time.Now()) {
			stampTime = convertToMonotonic(stampTime)
			u.updateState(func(s *uploaderState) {
				// While the entry at pendingIndex is not archived, a later stamp can only be that of a fast clock.
				if archivedIndex >= max(trimIndex, s.pendingIndex) || stampTime.Before(s.pendingTime) {
					s.pendingIndex, s.pendingTime = entry.Index, stampTime
				}
			})
			return
		}
	}
}

// getGapTime returns since when no write can be restored, given that no base backup leads to the archived point.
func (c *catalog) getGapTime() time.Time {
	gapTime := time.Now()
	if len(c.timelines) > 0 {
		return convertToMonotonic(c.timelines[len(c.timelines)-1].End)
	}
	for _, object := range c.logObjects {
		if object.hasStamp() && object.time.Before(gapTime) {
			gapTime = object.time
		}
	}
	return convertToMonotonic(gapTime)
}

// convertToMonotonic returns wallTime, or the present if that is earlier, as a time whose age no clock step changes.
func convertToMonotonic(wallTime time.Time) time.Time {
	now := time.Now()
	return now.Add(min(0, wallTime.Sub(now)))
}
