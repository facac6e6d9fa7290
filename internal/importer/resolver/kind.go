package resolver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/internal/importer/importfile"
)

// Parties holds what the ledger says about the import of one container.
type Parties struct {
	// Company is the importing one. Operator is the result of custody.GetOperator.
	Company, Operator string
	IsMember          func(name string) bool
}

// findMember returns the member for the code of a party, or "". declared is the member that a flag has named.
func (p *Parties) findMember(source *importfile.Source, code, declared string) string {
	name := strings.ToLower(cmp.Or(source.Parties[strings.ToUpper(code)], declared, code))
	if name != "" && p.IsMember(name) {
		return name
	}
	return ""
}

// getKind returns the declared kind of fact. Without one, a message whose sender is the company is its own.
func (p *Parties) getKind(fact *Fact, source *importfile.Source) string {
	kind := cmp.Or(source.Kind, fact.Options.Kind)
	if kind == "" && fact.IsMessage() && p.findMember(source, cmp.Or(fact.Sender, fact.Source), "") == p.Company {
		return importfile.KindOwn
	}
	return kind
}

// describeOtherReporter returns why message is not from the company, or "". A terminal or a depot sends its messages
// to the container's operator.
func (p *Parties) describeOtherReporter(message *Fact, source *importfile.Source) string {
	switch sender, operator := p.findMember(source, message.Sender, ""),
		p.findMember(source, message.OperatorCode, message.Options.Operator); {
	case sender != "":
		return "its sender is " + sender
	case operator == p.Company:
		return "its sender names this company as the container's operator"
	case operator == "" && p.Operator == p.Company:
		return "this company operates the container or owns its prefix"
	}
	return ""
}

// NewKindHold returns the hold of a message that appears to be another company's because of cause.
func NewKindHold(cause string) *Hold {
	return &Hold{Code: CodeKindUndeclared, Reason: fmt.Sprintf("the message can be another company's report, because %s; "+
		"import the file again with --kind copy to compare it, or with --kind own if this company records it", cause)}
}

// ResolveKinds is ResolveMoves, separately for the facts that the company records, for declared copies, and for the
// undeclared messages of other companies, which it holds. No value of the last two can therefore reach an operation.
// A discarded fact is among the first, since an earlier import can have recorded it.
func (p *Parties) ResolveKinds(
	ctx context.Context, facts []*Fact, sources map[string]*importfile.Source, rejectedIDs ...string,
) ([]*Move, error) {
	kinds, causes := make(map[*Fact]string, len(facts)), map[string]string{}
	for _, fact := range facts {
		if source := sources[fact.Source]; fact.Legacy == "" && !fact.Decision.IsDiscarded {
			switch kinds[fact] = p.getKind(fact, source); {
			case !fact.IsMessage() || causes[fact.Source] != "":
			case kinds[fact] == importfile.KindCopy:
				causes[fact.Source] = "another message of its source is a copy"
			case kinds[fact] == "":
				causes[fact.Source] = p.describeOtherReporter(fact, source)
			}
		}
	}
	var recorded, copies, undeclared []*Fact
	for _, fact := range facts {
		switch kind, isEffective := kinds[fact]; {
		case kind == importfile.KindCopy:
			copies = append(copies, fact)
		// An amendment need not repeat what shows the reporter of its original.
		case isEffective && kind == "" && fact.IsMessage() && causes[fact.Source] != "":
			undeclared = append(undeclared, fact)
		default:
			recorded = append(recorded, fact)
		}
	}
	moves, err := ResolveMoves(ctx, recorded, sources, rejectedIDs...)
	for _, move := range moves {
		move.IsOwn = slices.ContainsFunc(move.Facts, func(fact *Fact) bool { return kinds[fact] == importfile.KindOwn })
	}
	copiedMoves, copyErr := ResolveMoves(ctx, copies, sources)
	heldMoves, heldErr := ResolveMoves(ctx, undeclared, sources)
	for _, move := range heldMoves {
		move.Hold, move.IsCancelled = NewKindHold(causes[move.Latest.Source]), false
	}
	for _, move := range slices.Concat(copiedMoves, heldMoves) {
		move.IsCopy, moves = true, append(moves, move)
	}
	return moves, cmp.Or(err, copyErr, heldErr)
}
