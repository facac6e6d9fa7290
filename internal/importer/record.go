package importer

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/config/token"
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
	// digestLength is the number of hexadecimal digits that follow the container in the ID of a fact, in every release.
	digestLength = 24
)

// factRecord is a row as its first import read it. It never changes. Row is nil if a decision has written it.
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

// AuthorizeRecord returns an error that wraps token.ErrDenied if grant is scoped and key is that of a record which
// imports read. Such a record could make a later import run or omit an operation that grant lacks.
func AuthorizeRecord(grant *token.Grant, key string) error {
	if !grant.IsScoped() || !isImportKey(key) {
		return nil
	}
	return fmt.Errorf("%w: credential %q is scoped, so only its imports write the record %.80q",
		token.ErrDenied, grant.Name, key)
}

// isImportKey is false for a key under KeyPrefix that lacks a container and a digest, which an application may use.
func isImportKey(key string) bool {
	if id, isMove := strings.CutPrefix(key, KeyPrefix); isMove {
		number, digest, _ := strings.Cut(id, "/")
		marking, err := custody.NormalizeMarking(number)
		return err == nil && marking == number && len(digest) >= digestLength &&
			strings.Trim(digest[:digestLength], "0123456789abcdef") == ""
	}
	return slices.ContainsFunc([]string{FactPrefix, IndexPrefix, sourcePrefix, WaitingPrefix, aliasPrefix},
		func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// containerError fails the rows of one container, and lets the import go on.
type containerError struct{ error }

func newRecordError(key string) error {
	return containerError{fmt.Errorf("record %s is not an import record of a format that this release reads", key)}
}

// decodeRecord decodes value into target, whose field format must then be one of expectedFormats.
func decodeRecord(key string, value []byte, target any, format *int, expectedFormats ...int) error {
	if json.Unmarshal(value, target) != nil || !slices.Contains(expectedFormats, *format) {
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
