package importer

import (
	"encoding/json"
	"fmt"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// The prefixes of the keys of an import's private records.
const (
	// CommonPrefix starts every key.
	CommonPrefix = "import"
	// KeyPrefix and the ID of the fact that created a move name its moveRecord.
	KeyPrefix = CommonPrefix + "/"
	// FactPrefix and a fact's ID name its factRecord.
	FactPrefix = CommonPrefix + "-fact/"
	// IndexPrefix and "CONTAINER/NUMBER" name an indexPage.
	IndexPrefix = CommonPrefix + "-index/"
	// WaitingPrefix and "CONTAINER/index" name a record that exists while a fact of the container waits.
	WaitingPrefix = CommonPrefix + "-waiting/"
	sourcePrefix  = CommonPrefix + "-source/"
)

const (
	// moveFormat is that of the records under KeyPrefix and WaitingPrefix. migration.go reads the formats 1 and 2.
	moveFormat = 3
	factFormat = 1
)

// factRecord is a row as its first import read it. It never changes.
type factRecord struct {
	Format int                 `json:"format"`
	File   string              `json:"file,omitempty"`
	Row    *nerovav1.ImportRow `json:"row"`
}

// moveRecord shows users a move's outcome and private cells. No decision depends on it.
type moveRecord struct {
	Format    int                        `json:"format"`
	File      string                     `json:"file"`
	Line      uint32                     `json:"line"`
	Segment   uint32                     `json:"segment,omitempty"`
	Container string                     `json:"container"`
	Status    string                     `json:"status"`
	Action    string                     `json:"action,omitempty"`
	Code      string                     `json:"code,omitempty"`
	Reason    string                     `json:"reason,omitempty"`
	Position  string                     `json:"position,omitempty"`
	Shared    *nerovav1.CustodyOperation `json:"shared"`
	Columns   map[string]string          `json:"columns,omitempty"`
	Report    *nerovav1.ImportReport     `json:"report,omitempty"`
}

// AuthorizeRecord returns an error that wraps token.ErrDenied if a write or a deletion of key could make a later import
// run or omit an operation that grant lacks.
func AuthorizeRecord(grant *token.Grant, key string) error {
	if len(grant.Operations) == 0 {
		return nil
	}
	for _, prefix := range []string{FactPrefix, IndexPrefix, sourcePrefix, WaitingPrefix} {
		if strings.HasPrefix(key, prefix) {
			return fmt.Errorf("%w: credential %q has a list of operations, so only its imports write records under %s",
				token.ErrDenied, grant.Name, prefix)
		}
	}
	return nil
}

// containerError fails the rows of one container, and lets the import go on.
type containerError struct{ error }

func newRecordError(key string) error {
	return containerError{fmt.Errorf("record %s is not an import record of a format that this release reads", key)}
}

// decodeRecord decodes value into target, whose field format must then be expectedFormat.
func decodeRecord(key string, value []byte, target any, format *int, expectedFormat int) error {
	if json.Unmarshal(value, target) != nil || *format != expectedFormat {
		return newRecordError(key)
	}
	return nil
}

func encodeJSON(record any) []byte {
	encoded, err := json.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("an import record has only strings and numbers, but does not encode: %v", err))
	}
	return encoded
}

// reader reads custody and the records of earlier imports in one query.
type reader struct {
	*custodyquery.Source
	// sources caches the stored sources by their names.
	sources map[string]*importfile.Source
}

func (r *runner) newReader(source *custodyquery.Source) reader {
	sources := map[string]*importfile.Source{"": {}}
	if r.request.SetSource {
		sources[strings.ToLower(r.request.Source)] = r.flags
	}
	return reader{source, sources}
}

// ReadSource returns the source called name, which has no options if it is not stored.
func ReadSource(source *custodyquery.Source, name string) (*importfile.Source, error) {
	record, err := source.Query.GetRecord(GetSourceKey(name))
	if err != nil {
		return nil, err
	}
	return DecodeSource(record.Key, record.Value)
}

func (r reader) readSource(name string) (*importfile.Source, error) {
	if r.sources[name] == nil {
		source, err := ReadSource(r.Source, name)
		if err != nil {
			return nil, err
		}
		r.sources[name] = source
	}
	return r.sources[name], nil
}
