package importer

import (
	"bytes"
	"context"
	"strings"

	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
)

// Upper bounds of the memory that one object and one element of a JSON record take once they are decoded.
const (
	objectMemoryBytes  = 256
	elementMemoryBytes = 48
)

// estimateRecordMemory returns the memory of the decoded value, which a client may have written.
func estimateRecordMemory(value []byte) int {
	return len(value) + objectMemoryBytes*bytes.Count(value, []byte("{")) +
		elementMemoryBytes*bytes.Count(value, []byte(","))
}

// reader reads custody and the records of earlier imports in one query.
type reader struct {
	*custodyquery.Source
	// ctx is that of the query.
	ctx context.Context
	// sources caches the stored sources by their names.
	sources map[string]*importfile.Source
	// sourceMemory covers sources, and recordMemory what the present container has decoded in this round.
	sourceMemory, recordMemory *memoryCharge
}

// memoryCharge is a part of an import's memory.
type memoryCharge struct {
	runner    *runner
	byteCount int
}

func (m *memoryCharge) addBytes(byteCount int) error {
	m.byteCount += byteCount
	return m.runner.addMemory(byteCount)
}

func (m *memoryCharge) releaseBytes() {
	_ = m.addBytes(-m.byteCount) // A release cannot fail.
}

func (r *runner) newReader(ctx context.Context, source *custodyquery.Source) reader {
	sources := map[string]*importfile.Source{"": {}}
	if r.request.SetSource {
		sources[strings.ToLower(r.request.Source)] = r.flags
	}
	return reader{source, ctx, sources, &memoryCharge{runner: r}, &memoryCharge{runner: r}}
}

// ReadSource returns the source called name, which has no options if it is not stored.
func ReadSource(source *custodyquery.Source, name string) (*importfile.Source, error) {
	record, err := readSourceRecord(source, name)
	if err != nil {
		return nil, err
	}
	return DecodeSource(record.Key, record.Value)
}

func (r reader) readSource(name string) (*importfile.Source, error) {
	if r.sources[name] != nil {
		return r.sources[name], nil
	}
	record, err := readSourceRecord(r.Source, name)
	if err == nil {
		err = r.sourceMemory.addBytes(estimateRecordMemory(record.Value))
	}
	if err != nil {
		return nil, err
	}
	source, err := DecodeSource(record.Key, record.Value)
	if err == nil {
		r.sources[name] = source
	}
	return source, err
}
