package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// Salvage treats a segment file that returns a read error as absent, if the end marker proves that the other files hold
// the last frame that a reply can depend on. The error may be temporary, so that file is neither recycled nor deleted,
// and a later Open replays it.

// ErrUnreadable is wrapped by the error of a read from a bad sector of one of the files. It is never ErrDamaged.
var ErrUnreadable = errors.New("write-ahead log segment is unreadable")

// unreadableFile is the ErrUnreadable of one file.
type unreadableFile struct {
	fileNumber uint64
	cause      error
}

func (e unreadableFile) Error() string   { return e.cause.Error() }
func (e unreadableFile) Unwrap() []error { return []error{ErrUnreadable, e.cause} }

// classifyReadError returns err, as an unreadableFile if it comes from the medium.
func classifyReadError(fileNumber uint64, err error) error {
	if isMediumError(err) {
		return unreadableFile{fileNumber, err}
	}
	return err
}

func isMediumError(err error) bool {
	return errors.Is(damage.ClassifyReadError(err), damage.ErrDamaged)
}

// GetReadError returns the error of the first file that Salvage has skipped, or nil. While there is one, a missing
// frame is no reason to discard the log.
func (l *Log) GetReadError() error {
	if len(l.skippedFiles) == 0 {
		return nil
	}
	return l.skippedFiles[0]
}

// IsSkippedFileReadable reports whether a file that Salvage has skipped can now be read to its end.
func (l *Log) IsSkippedFileReadable() bool {
	return slices.ContainsFunc(l.skippedFiles, func(skipped unreadableFile) bool {
		info, err := l.fs.Stat(l.getSegmentPath(skipped.fileNumber))
		if err == nil {
			_, err = l.readFileRange(skipped.fileNumber, 0, info.Size())
		}
		return err == nil
	})
}

func (l *Log) isSkipped(fileNumber uint64) bool {
	return slices.ContainsFunc(l.skippedFiles, func(file unreadableFile) bool { return file.fileNumber == fileNumber })
}

// checkSkippedFiles requires the end marker's proof. A skipped file can still start with a frame after the marker.
// The next frame therefore starts a new file, which supersedes that one; see removeSupersededCandidates.
// While markedFileNumber is skipped, such a superseded frame could pass as the marker's.
func (r *recovery) checkSkippedFiles(markedFileNumber uint64) error {
	if len(r.skippedFiles) > 0 &&
		(r.endMarkerAtOpen == 0 || r.syncCount < r.endMarkerAtOpen || r.isSkipped(markedFileNumber)) {
		return fmt.Errorf("the last frame may be in an unreadable file: %w", r.GetReadError())
	}
	r.writer.needsNewFile = len(r.skippedFiles) > 0
	return nil
}

// removeSupersededCandidates keeps the highest file number among the candidates with one start.
func (r *recovery) removeSupersededCandidates() {
	for i := len(r.candidates) - 2; i >= 0; i-- {
		if r.candidates[i].start == r.candidates[i+1].start {
			r.supersededSegments = append(r.supersededSegments, r.candidates[i])
			r.candidates = slices.Delete(r.candidates, i, i+1)
		}
	}
}
