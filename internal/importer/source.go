package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
	"github.com/nerova-freight/ledger/internal/platform/strict"
)

const (
	maxSourceBytes = 256 << 10
	// sourceMemoryFactor is the greatest ratio of the TOML parser's memory to the size of a file.
	sourceMemoryFactor = 128
)

// EstimateSourceMemory returns the memory that parsing the file of a set_source request takes.
func EstimateSourceMemory(request *nerovav1.ImportRequest) int {
	return sourceMemoryFactor * min(len(request.File), maxSourceBytes)
}

// GetSourceKey returns the key of the record of the source called name, whose letter case does not count.
func GetSourceKey(name string) string { return sourcePrefix + strings.ToLower(name) }

// DecodeSource decodes the record of a source, which has no options if value is empty.
func DecodeSource(key string, value []byte) (*importfile.Source, error) {
	source := &importfile.Source{Format: importfile.SourceFormat}
	if len(value) == 0 {
		return source, nil
	}
	if len(value) > maxSourceBytes {
		return source, newRecordError(key)
	}
	return source, decodeRecord(key, value, source, &source.Format, importfile.SourceFormat)
}

func newInvalidArgument(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.InvalidArgument, err.Error())
}

// parseRequestSource returns the options in the flags of request, or in the file of a set_source request.
func parseRequestSource(ctx context.Context, request *nerovav1.ImportRequest) (*importfile.Source, error) {
	source := importfile.NewSource(request)
	if request.SetSource {
		if len(request.File) > maxSourceBytes {
			return nil, fmt.Errorf("the source has %d bytes, limit %d", len(request.File), maxSourceBytes)
		}
		var declared importfile.Source
		err := strict.ParseFlatTOML(ctx, cmp.Or(request.FileName, "file"), request.File, &declared)
		if err = cmp.Or(err, declared.CheckCodes()); err != nil {
			return nil, err
		}
		source = declared.NormalizeOptions()
	}
	return source, importfile.CheckOptions(request, source)
}

// updateSource stores what update returns for the source called name, unless that is nil or the stored source.
func (r *runner) updateSource(
	ctx context.Context, name string, update func(stored *importfile.Source, exists bool) (*importfile.Source, error),
) error {
	key := GetSourceKey(name)
	for range maxConflictCount {
		var put *nerovav1.Put
		err := r.node.Query(ctx, func(source *custodyquery.Source) error {
			record, err := readSourceRecord(source, name)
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

// declareSources checks the request's flags against the sources of rows. With --source, --identity or --kind it adds
// them to those sources, unless the credential is limited: other credentials' imports would use them too.
func (r *runner) declareSources(ctx context.Context, rows []*row) error {
	request := r.request
	isDeclaration := request.Source+request.Identity+request.Kind != "" && !request.DryRun && r.checkFullScope() == nil
	rowsBySource := map[string][]*row{}
	for _, next := range rows {
		if next.result == nil {
			rowsBySource[next.fact.Source] = append(rowsBySource[next.fact.Source], next)
		}
	}
	if len(rowsBySource) > importfile.MaxSenderCount+1 {
		return newInvalidArgument(fmt.Errorf("the rows have more than %d senders", importfile.MaxSenderCount))
	}
	err := newInvalidArgument(checkIdentityRule(r.flags, rowsBySource[""]))
	for name, rows := range rowsBySource {
		if name == "" || err != nil {
			continue
		}
		err = r.updateSource(ctx, name, func(stored *importfile.Source, _ bool) (*importfile.Source, error) {
			merged, err := stored.AddFlags(name, r.flags)
			if err = cmp.Or(err, checkIdentityRule(merged, rows)); err != nil || !isDeclaration {
				return nil, err
			}
			return merged, nil
		})
	}
	return err
}

// checkIdentityRule fails if the identity or the revision column of source cannot apply to rows, which are of one file.
func checkIdentityRule(source *importfile.Source, rows []*row) error {
	header, isColumn := strings.CutPrefix(source.Identity, resolver.IdentityColumnPrefix)
	lacksColumn := func(name string) bool {
		return !slices.ContainsFunc(rows, func(next *row) bool { return importfile.FindCell(next.PrivateCells, name) != "" })
	}
	switch {
	case len(rows) == 0:
	case rows[0].Report != nil && (isColumn || source.RevisionColumn != ""):
		return errors.New("--identity column:HEADER and --revision-column do not apply to an EDIFACT file")
	case rows[0].Report == nil && !isColumn && source.Identity != "" && source.Identity != resolver.IdentityEvent:
		return fmt.Errorf("the identity %s does not apply to a CSV file, expected event or column:HEADER", source.Identity)
	case isColumn && lacksColumn(header):
		return fmt.Errorf("no row has a value in a private column %q, which the identity names", header)
	case source.RevisionColumn != "" && lacksColumn(source.RevisionColumn):
		return fmt.Errorf("no row has a value in a private column %q, which --revision-column names", source.RevisionColumn)
	}
	return nil
}

// checkFullScope fails if the credential is scoped, and so may not write the record of a source itself.
func (r *runner) checkFullScope() error {
	put := &nerovav1.Transaction_Put{Put: &nerovav1.Put{Key: sourcePrefix}}
	if r.node.AuthorizeWrite(&nerovav1.Transaction{Operation: put}) == nil {
		return nil
	}
	return fmt.Errorf("%w: a source or a decision needs a credential without a scope", token.ErrDenied)
}

// setSource stores a new source, or with apply a changed one. Without apply, the rest of the request is a dry run.
func (r *runner) setSource(ctx context.Context) (isStored bool, err error) {
	isDryRun := r.request.DryRun
	r.request.DryRun = isDryRun || !r.request.Apply
	if err := r.checkFullScope(); err != nil {
		return false, err
	}
	err = r.updateSource(ctx, r.request.Source, func(stored *importfile.Source, exists bool) (*importfile.Source, error) {
		if isStored = !isDryRun && (!exists || r.request.Apply); isStored {
			return r.flags, nil
		}
		isStored = exists && bytes.Equal(encodeJSON(stored), encodeJSON(r.flags))
		return nil, nil
	})
	return isStored, err
}
