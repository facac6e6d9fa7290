// Package importfile turns a CSV or EDIFACT file into the rows that package importer runs. It needs no ledger.
package importfile

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/edifact"
)

// The values of ImportRow.Mode.
const (
	ModeRegister = "register"
	ModeHandoff  = "handoff"
	ModeMovement = "movement"
)

// The values of ImportLayout.Format.
const (
	FormatCSV     = "csv"
	FormatEDIFACT = "edifact"
)

// The values of ImportReport.Function.
const (
	FunctionOriginal = "original"
	// FunctionDuplicate is an original that never reissues a cancelled move.
	FunctionDuplicate    = "duplicate"
	FunctionChange       = "change"
	FunctionReplacement  = "replacement"
	FunctionCancellation = "cancellation"
)

// Estimates of the memory that an import takes.
const (
	// RowMemoryBytes covers a row and its result.
	RowMemoryBytes = 2 << 10
	// CellMemoryBytes covers a cell or a segment.
	CellMemoryBytes = 112
	textCopyCount   = 4
)

// File is a parsed file.
type File struct {
	Layout *nerovav1.ImportLayout
	Rows   []*nerovav1.ImportRow
}

// Parse reads request.File under the options of request, and of the stored sources that readSource returns by their
// names. A problem in one row or message becomes the Error of its rows. Parse first calls reserveMemory with an
// estimate of the import's memory, and again with a new total if the rows need more. It stops when ctx ends.
func Parse(
	ctx context.Context, request *nerovav1.ImportRequest, readSource func(name string) (*Source, error),
	reserveMemory func(byteCount int) error,
) (*File, error) {
	flags := NewSource(request)
	readOptions := func(name string) (*parsedOptions, error) {
		source, err := readSource(name)
		if err == nil {
			source, err = source.AddFlags(name, flags)
		}
		if err = cmp.Or(context.Cause(ctx), err); err != nil {
			return nil, err
		}
		return parseOptions(request, source)
	}
	options, err := parseOptions(request, flags)
	if err == nil && request.Source != "" {
		options, err = readOptions(request.Source)
	}
	if err != nil {
		return nil, err
	}
	text, err := decodeText(request.File, request.Encoding)
	if err != nil {
		return nil, err
	}
	byteCount := estimateMemory(text)
	if err := reserveMemory(byteCount); err != nil {
		return nil, err
	}
	var file *File
	if edifact.HasServiceSegment(text) {
		file, err = parseEDIFACT(string(text), options, readOptions)
	} else {
		options.stopPatternsAfter(ctx.Done())
		file, err = parseCSV(text, options)
	}
	if err = cmp.Or(context.Cause(ctx), err); err != nil { // A stopped match has no valid result.
		return nil, err
	}
	// The rows share the text of a header, but the record of each has its own copy.
	recordBytes := 0
	for _, row := range file.Rows {
		recordBytes += 2 * row.SizeVT()
	}
	if recordBytes > byteCount {
		err = reserveMemory(byteCount + recordBytes)
	}
	return file, err
}

// describeUnusedFlags returns a note about the flags that isUnused marks, if there are any.
func describeUnusedFlags(isUnused map[string]bool) []string {
	flags := slices.DeleteFunc(slices.Sorted(maps.Keys(isUnused)), func(flag string) bool { return !isUnused[flag] })
	if len(flags) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("These flags have no effect on this file: %s.", strings.Join(flags, ", "))}
}

// decodeText returns data as UTF-8 with "\n" line ends. A byte order mark overrides encodingName.
func decodeText(data []byte, encodingName string) ([]byte, error) {
	if bytes.HasPrefix(data, []byte("PK\x03\x04")) || bytes.HasPrefix(data, []byte("\xd0\xcf\x11\xe0")) {
		return nil, errors.New("the file is a spreadsheet or a ZIP archive; save it as CSV")
	}
	if encodingName == "" && !utf8.Valid(data) {
		encodingName = edifact.GetEncodingName(data)
	}
	fileEncoding, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("encoding %.40q is not known; examples are utf-8, windows-1252 and shift_jis",
			encodingName)
	}
	var decoder transform.Transformer = fileEncoding.NewDecoder()
	if fileEncoding == textunicode.UTF8 {
		decoder = transform.Nop // The UTF-8 decoder would replace invalid bytes silently.
	}
	if data, _, err = transform.Bytes(textunicode.BOMOverride(decoder), data); err != nil {
		return nil, err
	}
	// UTF-16 without a byte order mark can be valid UTF-8, but has a zero byte in each ASCII character.
	if !utf8.Valid(data) || bytes.IndexByte(data[:min(len(data), 4)], 0) >= 0 {
		return nil, errors.New("the file is not UTF-8 text; name its encoding, as in --encoding windows-1252")
	}
	if len(bytes.TrimSpace(data)) == 0 {
		return nil, errors.New("the file is empty")
	}
	return bytes.ReplaceAll(bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n")), nil
}

func estimateMemory(text []byte) int {
	byteCount := textCopyCount * len(text)
	if !edifact.HasServiceSegment(text) {
		for _, delimiter := range delimiters {
			byteCount += CellMemoryBytes * bytes.Count(text, []byte(string(delimiter)))
		}
		return byteCount + RowMemoryBytes*(bytes.Count(text, []byte("\n"))+1)
	}
	for segment := range edifact.ScanSegments(string(text)) {
		switch tag := segment.GetTag(); {
		case tag == "EQD":
			byteCount += RowMemoryBytes
		case strings.HasPrefix(tag, "UN"): // It can end a damaged message, which becomes a row without an event.
			byteCount += RowMemoryBytes / 2
		default:
			byteCount += CellMemoryBytes
		}
	}
	return byteCount
}

// ComputeDigest returns a name for parts, which are strings, numbers and lists of strings. It occurs in stored keys.
func ComputeDigest(parts ...any) string {
	encoded, _ := json.Marshal(parts) // Such values always encode.
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:12])
}
