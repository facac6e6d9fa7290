package importfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

const (
	// SourceFormat is the value of Source.Format.
	SourceFormat = 1
	// MaxSenderCount limits the senders of one file, each of which has a source.
	MaxSenderCount = 64
	// maxOptionBytes limits the options that are copied to each row.
	maxOptionBytes = 256
)

// The values of Source.Kind.
const (
	// KindOwn declares reports that the company records, although they can appear to be another company's.
	KindOwn = "own"
	// KindCopy declares copies of another company's reports, which are only compared with the ledger.
	KindCopy = "copy"
)

// The patterns omit these limits, because compiling a counted repetition would delay each start of the program by 5 ms.
const (
	maxSourceNameLength = 64
	maxIdentityLength   = len("column:") + 128
)

var (
	sourceNamePattern = regexp.MustCompile(`^[^\pC]+$`)
	identityPattern   = regexp.MustCompile(`^(|document|event|reference:[0-9A-Z]{1,3}|column:\S.*)$`)
)

// Source holds the options that are declared for a sender. Its JSON is a stored format.
type Source struct {
	Format         int               `json:"format" toml:"-"`
	Kind           string            `json:"kind,omitempty" toml:"kind"`
	Identity       string            `json:"identity,omitempty" toml:"identity"`
	RevisionColumn string            `json:"revision_column,omitempty" toml:"revision_column"`
	Timezone       string            `json:"timezone,omitempty" toml:"timezone"`
	DateOrder      string            `json:"date_order,omitempty" toml:"date_order"`
	Parties        map[string]string `json:"parties,omitempty" toml:"parties"`
	LocationCodes  map[string]string `json:"location_codes,omitempty" toml:"location_codes"`
	Columns        map[string]string `json:"columns,omitempty" toml:"columns"`
	Patterns       map[string]string `json:"patterns,omitempty" toml:"patterns"`
	PrivateColumns []string          `json:"private_columns,omitempty" toml:"private_columns"`
	IgnoreRows     []string          `json:"ignore_rows,omitempty" toml:"ignore_rows"`
}

// NewSource returns the options in the flags of request.
func NewSource(request *nerovav1.ImportRequest) *Source {
	parseMappings := func(mappings []string) map[string]string {
		parsed := map[string]string{}
		for _, mapping := range mappings {
			key, value, _ := strings.Cut(mapping, "=")
			parsed[key] = value
		}
		return parsed
	}
	return Source{
		Kind: request.Kind, Identity: request.Identity, RevisionColumn: request.RevisionColumn,
		Timezone: request.Timezone, DateOrder: request.DateOrder,
		Parties: parseMappings(request.Party), LocationCodes: parseMappings(request.LocationCode),
		Columns: parseMappings(request.Column), Patterns: parseMappings(request.Pattern),
		PrivateColumns: request.PrivateColumn, IgnoreRows: request.IgnoreRows,
	}.NormalizeOptions()
}

// NormalizeOptions returns s as it is stored, with its codes in upper case.
func (s Source) NormalizeOptions() *Source {
	capitalizeKeys := func(mappings map[string]string) map[string]string {
		capitalized := map[string]string{}
		for _, key := range slices.Sorted(maps.Keys(mappings)) {
			capitalized[strings.ToUpper(key)] = mappings[key]
		}
		return capitalized
	}
	// A URL's query decodes the plus sign of an offset as a space.
	if offset, hasSpace := strings.CutPrefix(s.Timezone, " "); hasSpace {
		s.Timezone = "+" + offset
	}
	s.Format, s.Kind, s.DateOrder = SourceFormat, strings.ToLower(s.Kind), strings.ToLower(s.DateOrder)
	s.Parties, s.LocationCodes = capitalizeKeys(s.Parties), capitalizeKeys(s.LocationCodes)
	return &s
}

// AddFlags returns the source called name with the further options of flags. It fails if one contradicts the source.
func (s *Source) AddFlags(name string, flags *Source) (merged *Source, err error) {
	mergeValue := func(flag, stored, given string) string {
		if stored != "" && given != "" && !strings.EqualFold(stored, given) {
			err = fmt.Errorf(`%s%.80s contradicts the source %s, which has %.80q; `+
				`remove the flag, or change the source with "nerova import source set"`, flag, given, name, stored)
		}
		return cmp.Or(stored, given)
	}
	mergeMap := func(flag string, stored, given map[string]string) map[string]string {
		values := map[string]string{}
		maps.Copy(values, stored)
		for key, value := range given {
			values[key] = mergeValue(flag+key+"=", stored[key], value)
		}
		return values
	}
	mergeList := func(stored, given []string) []string {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored, given))))
	}
	merged = &Source{
		Format: SourceFormat, Identity: mergeValue("--identity ", s.Identity, flags.Identity),
		Kind:           mergeValue("--kind ", s.Kind, flags.Kind),
		RevisionColumn: mergeValue("--revision-column ", s.RevisionColumn, flags.RevisionColumn),
		Timezone:       mergeValue("--timezone ", s.Timezone, flags.Timezone),
		DateOrder:      mergeValue("--date-order ", s.DateOrder, flags.DateOrder),
		Parties:        mergeMap("--party ", s.Parties, flags.Parties),
		LocationCodes:  mergeMap("--location-code ", s.LocationCodes, flags.LocationCodes),
		Columns:        mergeMap("--column ", s.Columns, flags.Columns),
		Patterns:       mergeMap("--pattern ", s.Patterns, flags.Patterns),
		PrivateColumns: mergeList(s.PrivateColumns, flags.PrivateColumns),
		IgnoreRows:     mergeList(s.IgnoreRows, flags.IgnoreRows),
	}
	return merged, err
}

// CheckSourceName fails unless name is empty, or can be that of a source.
func CheckSourceName(name string) error {
	if name != "" && !sourceNamePattern.MatchString(name) || utf8.RuneCountInString(name) > maxSourceNameLength {
		return fmt.Errorf("the source name is %.80q, expected at most 64 printable characters", name)
	}
	return nil
}

// parsedOptions holds a request and a source, with the parsed values of their options.
type parsedOptions struct {
	request   *nerovav1.ImportRequest
	source    *Source
	times     timetext.Parser
	locations locationCodes
	// patterns has those of the free-text fields that may be shared. It is nil for a yard list, which shares nothing.
	patterns       map[string]*userPattern
	ignorePatterns []*userPattern
}

func parseOptions(request *nerovav1.ImportRequest, source *Source) (*parsedOptions, error) {
	if err := cmp.Or(checkPlainOptions(request, source), CheckSourceName(request.Source)); err != nil {
		return nil, err
	}
	options := &parsedOptions{request: request, source: source}
	var timeErr, locationErr, patternErr, ignoreErr error
	options.times, timeErr = newTimeParser(source)
	options.locations, locationErr = parseLocationCodes(source.LocationCodes)
	options.patterns, patternErr = compileValuePatterns(source.Patterns)
	options.ignorePatterns, ignoreErr = compilePatterns("ignore-rows", "%s", source.IgnoreRows)
	return options, cmp.Or(timeErr, locationErr, patternErr, ignoreErr)
}

// CheckOptions fails if an option of request or source is invalid for every file.
func CheckOptions(request *nerovav1.ImportRequest, source *Source) error {
	_, err := parseOptions(request, source)
	return err
}

// checkPlainOptions checks the options that need no parsing, and the sizes of all.
func checkPlainOptions(request *nerovav1.ImportRequest, source *Source) error {
	switch {
	case !identityPattern.MatchString(source.Identity) || utf8.RuneCountInString(source.Identity) > maxIdentityLength:
		return fmt.Errorf("--identity is %.80q, expected document, event, reference:QUALIFIER or column:HEADER",
			source.Identity)
	case source.Kind != "" && source.Kind != KindOwn && source.Kind != KindCopy:
		return fmt.Errorf("--kind is %.40q, expected own or copy", source.Kind)
	case len(source.RevisionColumn) > 128:
		return errors.New("--revision-column has more than 128 bytes")
	case max(len(request.To), len(request.EventType)) > maxOptionBytes:
		return fmt.Errorf("--to or --event-type has more than %d bytes", maxOptionBytes)
	case max(len(source.PrivateColumns), len(source.Parties), len(source.LocationCodes)) > maxColumnCount:
		return fmt.Errorf("--private-column, --party or --location-code occurs more than %d times", maxColumnCount)
	}
	if err := checkRepeatedMappings(request); err != nil {
		return err
	}
	for code, member := range source.Parties {
		if code == "" || member == "" || len(code)+len(member) >= maxOptionBytes {
			return fmt.Errorf("--party is %.80q, expected CODE=MEMBER in at most %d bytes", code+"="+member, maxOptionBytes)
		}
	}
	for field, header := range source.Columns {
		if header == "" || !slices.Contains(allFields, field) {
			return fmt.Errorf("--column is %.80q, expected FIELD=HEADER with FIELD one of %v", field+"="+header, allFields)
		}
	}
	return nil
}

// checkRepeatedMappings fails if a flag gives one key two values, of which NewSource keeps only one.
func checkRepeatedMappings(request *nerovav1.ImportRequest) error {
	return cmp.Or(checkSingleValues("--column", request.Column), checkSingleValues("--pattern", request.Pattern),
		checkSingleValues("--party", request.Party), checkSingleValues("--location-code", request.LocationCode))
}

// CheckCodes fails if two codes of s differ only in their letter case, so that NormalizeOptions would drop a value.
func (s *Source) CheckCodes() error {
	listMappings := func(values map[string]string) (mappings []string) {
		for _, key := range slices.Sorted(maps.Keys(values)) {
			mappings = append(mappings, key+"="+values[key])
		}
		return mappings
	}
	return cmp.Or(checkSingleValues("parties", listMappings(s.Parties)),
		checkSingleValues("location_codes", listMappings(s.LocationCodes)))
}

// checkSingleValues fails if two of mappings, the KEY=VALUE texts of the option called name, differ for one key.
func checkSingleValues(name string, mappings []string) error {
	values := map[string]string{}
	for _, mapping := range mappings {
		key, value, _ := strings.Cut(mapping, "=")
		if first, isRepeated := values[strings.ToUpper(key)]; isRepeated && first != value {
			return fmt.Errorf("%s gives %.40s both %.80q and %.80q, but it takes one value",
				name, key, first, value)
		}
		values[strings.ToUpper(key)] = value
	}
	return nil
}

func newTimeParser(source *Source) (parser timetext.Parser, err error) {
	switch parser.DateOrder = timetext.DateOrder(source.DateOrder); parser.DateOrder {
	case "", timetext.DayFirst, timetext.MonthFirst, timetext.YearFirst:
	default:
		return parser, fmt.Errorf("--date-order is %.40q, expected dmy, mdy or ymd", source.DateOrder)
	}
	if source.Timezone != "" {
		if parser.Location, err = timetext.ParseLocation(source.Timezone); err != nil {
			return parser, fmt.Errorf("--timezone: %w", err)
		}
	}
	return parser, nil
}
