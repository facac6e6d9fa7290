package server

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
)

// The elements of GetReceiptRequest.Disclose that are no positions.
const (
	// discloseAll selects every readable entry of which a detail stands.
	discloseAll = "all"
	// discloseCurrent selects every readable entry that has no superseded detail.
	discloseCurrent = "current"
	// discloseSuperseded lets discloseAll and the positions reveal superseded details.
	discloseSuperseded = "superseded"
)

// maxNamedSupersessionCount limits the entries that one refusal names.
const maxNamedSupersessionCount = 5

// detailSelection is a parsed GetReceiptRequest.Disclose.
type detailSelection struct {
	isNamed                                map[uint64]bool
	hasAll, hasCurrent, includesSuperseded bool
}

func parseDetailSelection(progress *replica.Progress, elements []string) (detailSelection, error) {
	selection := detailSelection{isNamed: map[uint64]bool{}}
	for _, text := range elements {
		switch text {
		case discloseAll:
			selection.hasAll = true
		case discloseCurrent:
			selection.hasCurrent = true
		case discloseSuperseded:
			selection.includesSuperseded = true
		default:
			position, err := parseReference(text)
			if err != nil {
				return selection, err
			}
			if actual := progress.GetPosition(contract.Shared, position.Index); position != actual {
				return selection, fmt.Errorf("%s is not in the receipt: that index belongs to %s", position, actual)
			}
			selection.isNamed[position.Index] = true
		}
	}
	if selection.includesSuperseded && !selection.hasAll && len(selection.isNamed) == 0 {
		return selection, fmt.Errorf("%q selects no entry; add %q or a position", discloseSuperseded, discloseAll)
	}
	return selection, nil
}

// discloseDetails adds the keys of the entries that elements selects to built.
func (a *ledgerAPI) discloseDetails(query *replica.Query, built *receipt.Receipt, elements []string) error {
	progress, source := query.GetProgress(), a.newCustodySource(query)
	selection, err := parseDetailSelection(&progress, elements)
	if err != nil {
		return newInvalidArgument("disclose", err)
	}
	// The entries of one receipt have one container.
	number, isFound := "", map[uint64]bool{}
	var committedIndexes []uint64
	for index := range built.Entries {
		proved := &built.Entries[index]
		if !selection.hasAll && !selection.hasCurrent && !selection.isNamed[proved.Index] {
			continue
		}
		entry, _ := ledger.DecodeEntry(proved.Data) // The next call refuses an incomplete entry.
		decoded, err := custody.DecodeEntry(proved.Index, &entry)
		if err != nil || decoded.Access == custody.AccessPublic {
			isFound[proved.Index] = true
			continue
		}
		key, err := source.OpenDetails(&decoded)
		if err != nil {
			return err
		}
		if key == nil {
			continue
		}
		if proved.DetailsKey, isFound[proved.Index] = key[:], true; entry.Outcome.IsCommitted() {
			number, committedIndexes = decoded.Operation.Container, append(committedIndexes, proved.Index)
		}
	}
	for index := range selection.isNamed {
		if !isFound[index] {
			return newInvalidArgument("disclose", fmt.Errorf("%s is not in the receipt, or %s cannot decrypt its details",
				progress.GetPosition(contract.Shared, index), a.options.Company))
		}
	}
	if len(committedIndexes) == 0 || (selection.includesSuperseded && selection.hasAll) {
		return nil
	}
	return selection.withholdSuperseded(source, built, number, committedIndexes)
}

// withholdSuperseded removes from built the keys of the entries at indexes, of the container number, that have
// superseded details. It refuses the receipt if that would omit a detail that the client has asked for.
func (s *detailSelection) withholdSuperseded(
	source *custodyquery.Source, built *receipt.Receipt, number string, indexes []uint64,
) error {
	container, _, err := source.GetContainer(number)
	if err != nil {
		return err
	}
	found, err := source.ReadSupersessions(&container, indexes)
	if err != nil {
		return err
	}
	progress := source.Query.GetProgress()
	formatPosition := func(index uint64) string { return progress.GetPosition(contract.Shared, index).String() }
	var descriptions []string
	for index := range built.Entries {
		proved := &built.Entries[index]
		superseded, isSuperseded := found[proved.Index]
		isNamed := s.isNamed[proved.Index]
		switch {
		case !isSuperseded || (isNamed && s.includesSuperseded):
		case isNamed || (s.hasAll && superseded.HasPresentFields):
			descriptions = append(descriptions, superseded.Describe(proved.Index, formatPosition))
		default:
			proved.DetailsKey = nil
		}
	}
	if len(descriptions) == 0 {
		return nil
	}
	if excess := len(descriptions) - maxNamedSupersessionCount; excess > 0 {
		descriptions = append(slices.Clip(descriptions[:maxNamedSupersessionCount]), fmt.Sprintf("so do %d more", excess))
	}
	return status.Errorf(codes.FailedPrecondition, "%s; a receipt opens whole entries, so set disclose to %q "+
		"(--disclose current) to omit them, or add %q (--disclose all,superseded) to reveal those details too",
		strings.Join(descriptions, "; "), discloseCurrent, discloseSuperseded)
}
