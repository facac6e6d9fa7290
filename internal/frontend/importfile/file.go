// Package importfile turns a CSV or EDIFACT file into the rows that package importer runs. It needs no ledger.
package importfile

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/edifact"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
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

// maxOptionBytes limits the options that are copied to each row.
const maxOptionBytes = 256

// File is a parsed file.
type File struct {
	Layout *nerovav1.ImportLayout
	Rows   []*nerovav1.ImportRow
}

// Parse reads request.File under the request's options. A problem in one row or message becomes the Error of its rows.
func Parse(request *nerovav1.ImportRequest) (*File, error) {
	return ParseWithBudget(request, func(int) error { return nil })
}

// ParseWithBudget is Parse that first calls reserveMemory with an estimate of the import's memory, and again with a
// new total if the rows need more.
func ParseWithBudget(request *nerovav1.ImportRequest, reserveMemory func(byteCount int) error) (*File, error) {
	options, err := parseOptions(request)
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
		file, err = parseEDIFACT(string(text), options)
	} else {
		file, err = parseCSV(text, options)
	}
	if err != nil {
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

// parsedOptions holds a request with the parsed values of its options.
type parsedOptions struct {
	request *nerovav1.ImportRequest
	times   timetext.Parser
	// members maps operators' codes, in upper case, to members. mappedHeaders maps fields to the headers in --column.
	members, mappedHeaders map[string]string
	locations              locationCodes
	// patterns is nil for a yard list, which shares nothing.
	patterns       valuePatterns
	ignorePatterns []*regexp.Regexp
}

func parseOptions(request *nerovav1.ImportRequest) (*parsedOptions, error) {
	if err := checkOptionSizes(request); err != nil {
		return nil, err
	}
	options := &parsedOptions{request: request}
	var timeErr, partyErr, locationErr, columnErr, patternErr, ignoreErr error
	options.times, timeErr = newTimeParser(request)
	options.members, partyErr = parseParties(request.Party)
	options.locations, locationErr = parseLocationCodes(request.LocationCode)
	options.mappedHeaders, columnErr = parseColumnMappings(request.Column)
	options.patterns, patternErr = compileValuePatterns(request.Pattern)
	options.ignorePatterns, ignoreErr = compileIgnorePatterns(request.IgnoreRows)
	return options, cmp.Or(timeErr, partyErr, locationErr, columnErr, patternErr, ignoreErr)
}

// CheckOptions fails if an option of request is invalid for every file.
func CheckOptions(request *nerovav1.ImportRequest) error {
	_, err := parseOptions(request)
	return err
}

// NormalizeTimezone restores the plus sign of an offset, which a URL's query decodes as a space.
func NormalizeTimezone(zone string) string {
	if offset, hasSpace := strings.CutPrefix(zone, " "); hasSpace {
		return "+" + offset
	}
	return zone
}

// FindCell returns the value of the last of cells with name, whose case and punctuation do not count, or "".
func FindCell(cells []*nerovav1.ImportCell, name string) string {
	normalized := normalizeName(name)
	for _, cell := range slices.Backward(cells) {
		if name != "" && (cell.GetName() == name || (normalized != "" && normalizeName(cell.GetName()) == normalized)) {
			return cell.GetValue()
		}
	}
	return ""
}

func checkOptionSizes(request *nerovav1.ImportRequest) error {
	if max(len(request.To), len(request.EventType)) > maxOptionBytes {
		return fmt.Errorf("--to or --event-type has more than %d bytes", maxOptionBytes)
	}
	optionCount := max(len(request.Column), len(request.PrivateColumn), len(request.Party), len(request.LocationCode))
	if optionCount > maxColumnCount {
		return fmt.Errorf("--column, --private-column, --party or --location-code occurs more than %d times", maxColumnCount)
	}
	for _, mapping := range request.Party {
		if len(mapping) > maxOptionBytes {
			return fmt.Errorf("--party has %d bytes, limit %d", len(mapping), maxOptionBytes)
		}
	}
	return nil
}

func newTimeParser(request *nerovav1.ImportRequest) (timetext.Parser, error) {
	parser := timetext.Parser{DateOrder: timetext.DateOrder(strings.ToLower(request.DateOrder))}
	switch parser.DateOrder {
	case "", timetext.DayFirst, timetext.MonthFirst, timetext.YearFirst:
	default:
		return parser, fmt.Errorf("--date-order is %.40q, expected dmy, mdy or ymd", request.DateOrder)
	}
	if request.Timezone == "" {
		return parser, nil
	}
	location, err := timetext.ParseLocation(NormalizeTimezone(request.Timezone))
	if err != nil {
		return parser, fmt.Errorf("--timezone: %w", err)
	}
	parser.Location = location
	return parser, nil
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
