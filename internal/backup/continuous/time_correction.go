package continuous

import (
	"context"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/archive"
)

// A correction's object is the version byte and a list of points, each with a time in Unix milliseconds. Its name holds
// the last of those points.
const (
	correctionVersion    = 1
	correctionNameFormat = correctionDirectory + "/%016x-%016x.times"
)

// correction keeps the store's times of points that a fast clock has dated, because a copy of the archive loses them.
type correction struct {
	lastPoint point
	// storeTime is the store's clock at the upload. Only a listing sets it.
	storeTime time.Time
}

func (c correction) getName() string {
	return fmt.Sprintf(correctionNameFormat, c.lastPoint.index, c.lastPoint.tag)
}

func parseCorrectionName(info archive.ObjectInfo) (parsed correction, isValid bool) {
	_, err := fmt.Sscanf(info.Name, correctionNameFormat, &parsed.lastPoint.index, &parsed.lastPoint.tag)
	parsed.storeTime = info.ModificationTime
	return parsed, err == nil && parsed.getName() == info.Name
}

// readCorrectedTimes skips a corrupt object, without which some times are only ambiguous.
func (r *Repository) readCorrectedTimes(ctx context.Context, corrections []correction) (map[point]time.Time, error) {
	times := map[point]time.Time{}
	for _, listed := range corrections {
		data, err := r.objects.ReadObject(ctx, listed.getName())
		if ignoreCorruption(err) != nil {
			return nil, err
		} else if err != nil {
			continue
		}
		reader := codec.NewReader(data)
		reader.ReadVersion("time correction", correctionVersion)
		for count := reader.ReadCount(math.MaxInt); count > 0 && reader.Err() == nil; count-- {
			dated := point{reader.ReadUint(), reader.ReadUint()}
			times[dated] = time.UnixMilli(reader.ReadInt()).UTC()
		}
		if err := reader.Finish(); err != nil {
			return nil, fmt.Errorf("archive object %s: %w", listed.getName(), err)
		}
	}
	return times, nil
}

// storeCorrectedTimes stores those of current that c lacks.
func (r *Repository) storeCorrectedTimes(ctx context.Context, c *catalog, current Timeline) error {
	times := maps.Clone(current.correctedTimes)
	maps.DeleteFunc(times, func(dated point, _ time.Time) bool { return !c.correctedTimes[dated].IsZero() })
	if len(times) == 0 {
		return nil
	}
	var stored correction
	data := codec.AppendCount([]byte{correctionVersion}, len(times))
	for dated, corrected := range times {
		data = codec.AppendInt(codec.AppendUint(codec.AppendUint(data, dated.index), dated.tag), corrected.UnixMilli())
		if dated.index > stored.lastPoint.index {
			stored.lastPoint = dated
		}
	}
	return r.writeObject(ctx, stored.getName(), data)
}

// recordLastTime takes the time in the name of the archive's newest object. One that is well before the previous one
// calls for a check, which stores the corrections.
func (s *uploaderState) recordLastTime(lastTime time.Time) {
	s.hasClockStep = s.hasClockStep || s.lastTime.Sub(lastTime) > maxClockSkew
	s.lastTime = lastTime
}
