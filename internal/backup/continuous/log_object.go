package continuous

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage/archive"
)

// A log object is the version byte, the digest and the length-prefixed data of each entry, and the revocations.
const logObjectVersion = 1

// A log object's name holds its end point, its start point and its time in Unix milliseconds. Names sort by the end
// index, whose upper bits form a subdirectory.
const (
	logIndexFormat = "%012x/%04x"
	logNameFormat  = logDirectory + "/" + logIndexFormat + "-%016x-%016x-%016x-%d.log"
	logShardBits   = 16
)

// logObject holds the entries after start, up to end.
type logObject struct {
	start, end point
	// time is the latest stamp of its entries, or the Unix epoch if none has one.
	time time.Time
	// storeTime is the store's clock at the upload. Only a listing sets it.
	storeTime time.Time
}

func (o logObject) hasStamp() bool { return o.time.UnixMilli() > 0 }

func (o logObject) getName() string {
	if o.isEndMarker() {
		return fmt.Sprintf(markerNameFormat, o.end.index, o.end.tag, o.time.UnixMilli())
	}
	return fmt.Sprintf(logNameFormat, o.end.index>>logShardBits, o.end.index%(1<<logShardBits), o.end.tag,
		o.start.index, o.start.tag, o.time.UnixMilli())
}

func compareLogObjects(a, b logObject) int {
	return cmp.Or(cmp.Compare(a.start.index, b.start.index), cmp.Compare(a.end.index, b.end.index))
}

// formatLogBound returns a bound of an archive.KeyRange, just below the objects that end at index.
func formatLogBound(index uint64) string {
	return fmt.Sprintf(logIndexFormat, index>>logShardBits, index%(1<<logShardBits))
}

func parseLogName(info archive.ObjectInfo) (object logObject, isValid bool) {
	var shard uint64
	var milliseconds int64
	_, err := fmt.Sscanf(info.Name, logNameFormat,
		&shard, &object.end.index, &object.end.tag, &object.start.index, &object.start.tag, &milliseconds)
	object.end.index |= shard << logShardBits
	object.time, object.storeTime = time.UnixMilli(milliseconds).UTC(), info.ModificationTime
	return object, err == nil && object.getName() == info.Name && object.start.index < object.end.index
}

// logContents is the body of a log object.
type logContents struct {
	entries []companylog.Entry
	// revocations is a revocation.List from after the commit of entries, whose data has no membership changes.
	revocations []byte
}

// encodeLogObject takes the entries that follow start.
func (r *Repository) encodeLogObject(start point, contents logContents) (logObject, []byte) {
	entries := contents.entries
	last := entries[len(entries)-1]
	object := logObject{start: start, end: r.makePoint(last.Index, last.Digest), time: time.UnixMilli(0)}
	const maxEntryHeaderBytes = 15
	capacity := 1 + maxEntryHeaderBytes + len(contents.revocations)
	for _, entry := range entries {
		capacity += maxEntryHeaderBytes + len(entry.Data)
	}
	data := append(make([]byte, 0, capacity), logObjectVersion)
	for _, entry := range entries {
		data = codec.AppendBytes(codec.AppendUint(data, entry.Digest), entry.Data)
		object.time = getLaterTime(object.time, replica.GetLogEntryTime(entry.Data))
	}
	return object, codec.AppendBytes(data, contents.revocations)
}

func (r *Repository) readLogObject(ctx context.Context, object logObject) (logContents, error) {
	data, err := r.objects.ReadObject(ctx, object.getName())
	if err != nil {
		return logContents{}, err
	}
	reader := codec.NewReader(data)
	reader.ReadVersion("archived log", logObjectVersion)
	var entries []companylog.Entry
	for index := object.start.index + 1; index <= object.end.index && reader.Err() == nil; index++ {
		entries = append(entries, companylog.Entry{Index: index, Digest: reader.ReadUint(), Data: reader.ReadBytes()})
	}
	contents := logContents{entries, reader.ReadBytes()}
	if err := reader.Finish(); err != nil {
		return logContents{}, fmt.Errorf("archive object %s: %w", object.getName(), err)
	}
	return contents, nil
}
