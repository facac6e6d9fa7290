package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/importer/resolver"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
	"github.com/nerova-freight/ledger/internal/platform/strict"
)

const (
	sourceFormat   = 1
	maxSourceBytes = 256 << 10
	// maxSenderCount limits the senders of one file, which is parsed once for each.
	maxSenderCount = 64
)

var (
	sourceNamePattern = regexp.MustCompile(`^[^\pC]{1,64}$`)
	identityPattern   = regexp.MustCompile(`^(|document|event|reference:[0-9A-Z]{1,3}|column:\S.{0,127})$`)
)

// Source holds the options that are declared for a sender. Its JSON is a stored format.
type Source struct {
	Format         int               `json:"format" toml:"-"`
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

// GetSourceKey returns the key of the record of the source called name, whose letter case does not count.
func GetSourceKey(name string) string { return sourcePrefix + strings.ToLower(name) }

// DecodeSource decodes the value of a source's record. An empty value gives a source without options.
func DecodeSource(key string, value []byte) (*Source, error) {
	source := &Source{Format: sourceFormat}
	if len(value) == 0 {
		return source, nil
	}
	return source, decodeRecord(key, value, source, &source.Format, sourceFormat)
}

func newInvalidArgument(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.InvalidArgument, err.Error())
}

// parseRequestSource returns the options in the flags of request, or in the file of a set_source request.
func parseRequestSource(request *nerovav1.ImportRequest) (*Source, error) {
	options := request
	if request.SetSource {
		if len(request.File) > maxSourceBytes {
			return nil, newInvalidArgument(fmt.Errorf("the source has %d bytes, limit %d", len(request.File), maxSourceBytes))
		}
		var declared Source
		if err := strict.ParseTOML(cmp.Or(request.FileName, "file"), request.File, &declared); err != nil {
			return nil, newInvalidArgument(err)
		}
		options = declared.applyTo(&nerovav1.ImportRequest{Source: request.Source})
	}
	source := newSource(options)
	return source, newInvalidArgument(cmp.Or(checkOptions(options), importfile.CheckOptions(options)))
}

func checkOptions(options *nerovav1.ImportRequest) error {
	if !identityPattern.MatchString(options.Identity) {
		return fmt.Errorf("--identity is %.80q, expected document, event, reference:QUALIFIER or column:HEADER",
			options.Identity)
	}
	if len(options.RevisionColumn) > 128 {
		return errors.New("--revision-column has more than 128 bytes")
	}
	return checkSourceName(options.Source)
}

func checkSourceName(name string) error {
	if name != "" && !sourceNamePattern.MatchString(name) {
		return fmt.Errorf("the source name is %.80q, expected at most 64 printable characters", name)
	}
	return nil
}

func newSource(options *nerovav1.ImportRequest) *Source {
	parseMappings := func(mappings []string, normalizeKey func(string) string) map[string]string {
		parsed := map[string]string{}
		for _, mapping := range mappings {
			key, value, _ := strings.Cut(mapping, "=")
			parsed[normalizeKey(key)] = value
		}
		return parsed
	}
	return &Source{
		Format: sourceFormat, Identity: options.Identity, RevisionColumn: options.RevisionColumn,
		Timezone: importfile.NormalizeTimezone(options.Timezone), DateOrder: strings.ToLower(options.DateOrder),
		Parties:       parseMappings(options.Party, strings.ToUpper),
		LocationCodes: parseMappings(options.LocationCode, strings.ToUpper),
		Columns:       parseMappings(options.Column, strings.Clone), Patterns: parseMappings(options.Pattern, strings.Clone),
		PrivateColumns: options.PrivateColumn, IgnoreRows: options.IgnoreRows,
	}
}

// applyTo returns a copy of request with the options of s, which shares its file.
func (s *Source) applyTo(request *nerovav1.ImportRequest) *nerovav1.ImportRequest {
	formatMappings := func(parsed map[string]string) (mappings []string) {
		for _, key := range slices.Sorted(maps.Keys(parsed)) {
			mappings = append(mappings, key+"="+parsed[key])
		}
		return mappings
	}
	file := request.File
	request.File = nil
	options := proto.CloneOf(request)
	request.File, options.File = file, file
	options.Identity, options.RevisionColumn = s.Identity, s.RevisionColumn
	options.Timezone, options.DateOrder = s.Timezone, s.DateOrder
	options.Party, options.LocationCode = formatMappings(s.Parties), formatMappings(s.LocationCodes)
	options.Column, options.Pattern = formatMappings(s.Columns), formatMappings(s.Patterns)
	options.PrivateColumn, options.IgnoreRows = s.PrivateColumns, s.IgnoreRows
	return options
}

// addFlags returns the source called name with the further options of flags. It fails if one contradicts the source.
func (s *Source) addFlags(name string, flags *Source) (merged *Source, err error) {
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
		Format: sourceFormat, Identity: mergeValue("--identity ", s.Identity, flags.Identity),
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

// ParseFile calls parse with the options of request and of the file's stored sources, which readSource returns by
// their keys.
func ParseFile(
	request *nerovav1.ImportRequest, readSource func(key string) (*Source, error),
	parse func(*nerovav1.ImportRequest) (*importfile.File, error),
) (*importfile.File, error) {
	flags := newSource(request)
	readOptions := func(name string) (*nerovav1.ImportRequest, error) {
		source, err := readSource(GetSourceKey(name))
		if err != nil {
			return nil, err
		}
		source, err = source.addFlags(name, flags)
		return source.applyTo(request), err
	}
	if err := checkOptions(request); err != nil {
		return nil, err
	}
	if request.Source != "" {
		options, err := readOptions(request.Source)
		if err != nil {
			return nil, err
		}
		return parse(options)
	}
	file, err := parse(request)
	if err != nil {
		return nil, err
	}
	rowIndexes := map[string][]int{}
	for index, parsed := range file.Rows {
		if sender := parsed.Report.GetSender(); sender != "" && checkSourceName(sender) == nil {
			rowIndexes[sender] = append(rowIndexes[sender], index)
		}
	}
	if len(rowIndexes) > maxSenderCount {
		return nil, fmt.Errorf("the file has %d senders, limit %d; split it", len(rowIndexes), maxSenderCount)
	}
	for sender, indexes := range rowIndexes {
		options, err := readOptions(sender)
		parsed := file
		if err == nil && (options.Timezone != flags.Timezone ||
			len(options.Party)+len(options.LocationCode) > len(flags.Parties)+len(flags.LocationCodes)) {
			parsed, err = parse(options)
		}
		if err != nil {
			return nil, err
		}
		for _, index := range indexes {
			file.Rows[index] = parsed.Rows[index]
		}
	}
	return file, nil
}

// updateSource stores what update returns for the source called name, unless that is nil or the stored source.
func (r *runner) updateSource(
	ctx context.Context, name string, update func(stored *Source, exists bool) (*Source, error),
) error {
	key := GetSourceKey(name)
	for range maxConflictCount {
		var put *nerovav1.Put
		err := r.node.Query(ctx, func(source *custodyquery.Source) error {
			record, err := source.Query.GetRecord(key)
			stored, decodeErr := DecodeSource(key, record.Value)
			if err := cmp.Or(err, decodeErr); err != nil {
				return err
			}
			updated, err := update(stored, record.Version != 0)
			if updated != nil && !bytes.Equal(encodeJSON(updated), record.Value) {
				put = &nerovav1.Put{Key: key, Value: encodeJSON(updated), ExpectedVersion: &record.Version}
			}
			for code, member := range r.flags.Parties {
				if put != nil && stored.Parties[code] != member && !source.Clock.Config.IsActiveMember(strings.ToLower(member)) {
					err = fmt.Errorf("the party %.40s is %.40q, which is no member", code, member)
				}
			}
			if len(put.GetValue()) > maxSourceBytes {
				err = fmt.Errorf("the source %s has %d bytes, limit %d", name, len(put.Value), maxSourceBytes)
			}
			return newInvalidArgument(err)
		})
		if err != nil || put == nil {
			return err
		}
		response, err := r.node.Submit(ctx, "", []*nerovav1.Transaction{{Operation: &nerovav1.Transaction_Put{Put: put}}})
		if err != nil || response.Status == nerovav1.Status_COMMITTED {
			return err
		}
		if response.Status == nerovav1.Status_PENDING {
			return status.Errorf(codes.DeadlineExceeded, "the source %s may not be stored: %s", name, response.Reason)
		}
	}
	return status.Errorf(codes.Aborted, "other imports keep changing the source %s", name)
}

// declareSources checks the request's flags against the sources of rows. With --source or --identity it adds them to
// those sources, unless the credential is limited: other credentials' imports would use them too.
func (r *runner) declareSources(ctx context.Context, rows []*row) error {
	isDeclaration := r.request.Source+r.request.Identity != "" && !r.request.DryRun && r.checkFullScope() == nil
	rowsBySource := map[string][]*row{}
	for _, next := range rows {
		if next.result == nil {
			rowsBySource[next.fact.Source] = append(rowsBySource[next.fact.Source], next)
		}
	}
	if len(rowsBySource) > maxSenderCount+1 {
		return newInvalidArgument(fmt.Errorf("the rows have more than %d senders", maxSenderCount))
	}
	err := newInvalidArgument(r.flags.checkRows(rowsBySource[""]))
	for name, rows := range rowsBySource {
		if name == "" || err != nil {
			continue
		}
		err = r.updateSource(ctx, name, func(stored *Source, _ bool) (*Source, error) {
			merged, err := stored.addFlags(name, r.flags)
			if err = cmp.Or(err, merged.checkRows(rows)); err != nil || !isDeclaration {
				return nil, err
			}
			return merged, nil
		})
	}
	return err
}

// checkRows fails if the identity rule or the revision column cannot apply to rows, which are from one file.
func (s *Source) checkRows(rows []*row) error {
	header, isColumn := strings.CutPrefix(s.Identity, resolver.IdentityColumnPrefix)
	lacksColumn := func(name string) bool {
		return !slices.ContainsFunc(rows, func(next *row) bool { return importfile.FindCell(next.PrivateCells, name) != "" })
	}
	switch {
	case len(rows) == 0:
	case rows[0].Report != nil && (isColumn || s.RevisionColumn != ""):
		return errors.New("--identity column:HEADER and --revision-column do not apply to an EDIFACT file")
	case rows[0].Report == nil && !isColumn && s.Identity != "" && s.Identity != resolver.IdentityEvent:
		return fmt.Errorf("the identity %s does not apply to a CSV file, expected event or column:HEADER", s.Identity)
	case isColumn && lacksColumn(header):
		return fmt.Errorf("no row has a value in a private column %q, which the identity names", header)
	case s.RevisionColumn != "" && lacksColumn(s.RevisionColumn):
		return fmt.Errorf("no row has a value in a private column %q, which --revision-column names", s.RevisionColumn)
	}
	return nil
}

// checkFullScope fails if the credential is limited to some operations.
func (r *runner) checkFullScope() error {
	if len(r.node.GetAllowedOperations()) == 0 {
		return nil
	}
	return fmt.Errorf("%w: a source or a decision needs a credential without a list of operations", token.ErrDenied)
}

// setSource stores a new source, or with apply a changed one. Without apply, the rest of the request is a dry run.
func (r *runner) setSource(ctx context.Context) (isStored bool, err error) {
	isDryRun := r.request.DryRun
	r.request.DryRun = isDryRun || !r.request.Apply
	if err := r.checkFullScope(); err != nil {
		return false, err
	}
	err = r.updateSource(ctx, r.request.Source, func(stored *Source, exists bool) (*Source, error) {
		if isStored = !isDryRun && (!exists || r.request.Apply); isStored {
			return r.flags, nil
		}
		isStored = exists && bytes.Equal(encodeJSON(stored), encodeJSON(r.flags))
		return nil, nil
	})
	return isStored, err
}
