package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// An update takes no further change once it has maxUpdateRecordCount facts and moves, maxUpdateRecordBytes of them, or
// maxUpdatePageCount changed pages of the index.
const (
	maxUpdateRecordCount = 128
	maxUpdateRecordBytes = 256 << 10
	maxUpdatePageCount   = 16
)

// errUpdateFull ends a round early. The next one continues once the update is stored.
var errUpdateFull = errors.New("the update is full")

func (c *containerImport) isUpdateFull() bool {
	return !c.request.DryRun && (len(c.update.Puts) >= maxUpdateRecordCount || c.update.SizeVT() >= maxUpdateRecordBytes ||
		len(c.index.listChangedPages()) >= maxUpdatePageCount)
}

// admitRequest adds what the request says about the container to its index, until the update is full.
func (c *containerImport) admitRequest(source reader) error {
	if c.storedRowCount == 0 {
		c.sequence = c.index.sequence + 1
	}
	if c.request.SetSource && c.flags.Timezone != "" {
		return c.updateFacts(func(fact *resolver.Fact) bool {
			return fact.Options.Timezone != "" && strings.EqualFold(fact.Source, c.request.Source)
		}, func(fact *resolver.Fact) { fact.Options.Timezone = "" })
	}
	for ; c.admittedRowCount < len(c.rows); c.admittedRowCount++ {
		switch next := c.rows[c.admittedRowCount]; {
		case source.ctx.Err() != nil:
			return source.ctx.Err()
		case next.result != nil:
		case c.request.Resolve != "":
			if next.setInvalid(c.admitDecision(next)); next.result == nil {
				if err := c.confirmFact(source, c.index.findEntry(next.fact.ID)); err != nil {
					return err
				}
			}
		case c.isUpdateFull():
			return errUpdateFull
		default:
			if err := c.admitRow(source, next, c.rows[:c.admittedRowCount]); err != nil {
				return err
			}
		}
	}
	return nil
}

// updateFacts calls update with the facts for which isOutdated is true, until the update is full. Those with one event
// minute can be versions of one move, so they change in one update, which no interruption splits.
func (c *containerImport) updateFacts(isOutdated func(*resolver.Fact) bool, update func(*resolver.Fact)) error {
	var outdated []*resolver.Fact
	for _, entry := range c.index.entries {
		if isOutdated(&entry.Fact) {
			outdated = append(outdated, &entry.Fact)
		}
	}
	slices.SortStableFunc(outdated, func(left, right *resolver.Fact) int {
		return strings.Compare(left.Values.EventTime, right.Values.EventTime)
	})
	lastMinute := ""
	for _, fact := range outdated {
		minute := fmt.Sprintf("%.16s", fact.Values.EventTime)
		if (minute == "" || minute != lastMinute) && c.isUpdateFull() {
			return errUpdateFull
		}
		update(fact)
		lastMinute = minute
	}
	return nil
}

func (c *containerImport) admitRow(ledger reader, next *row, earlierRows []*row) error {
	source, err := ledger.readSource(next.fact.Source)
	if err != nil {
		return err
	}
	fact := &next.fact
	c.inheritColumns(next, source)
	if err := c.inheritTransport(ledger, next); err != nil {
		return err
	}
	if formatLabelRule(fact, source) != "" {
		setLabels(fact, source, next.PrivateCells)
	}
	if next.result = checkRow(source, next, earlierRows); next.result != nil {
		return nil
	}
	entry, identity := cmp.Or(c.index.findEntry(fact.ID), c.adoptWaitingReports(next)), fact.Options.Identity
	if entry == nil {
		if entry, err = c.findEqualMessage(ledger, next); err != nil {
			return err
		}
	}
	if entry != nil {
		fact.ID, identity = entry.Fact.ID, cmp.Or(identity, entry.Fact.Options.Identity)
	}
	if entry != nil && !includesScope(fact, &entry.Fact) {
		if hasOtherReading(entry.Fact, fact, source) {
			next.result = reconciler.NewResult(reconciler.StatusFailed, "", "permission denied: a credential with more "+
				"operations has imported the row with other options, so only such a credential can change them")
		}
		return nil
	}
	// An identity that no source stores applies to the sender's earlier facts too. A possible copy without a source can
	// have another sender.
	if err := c.updateFacts(func(other *resolver.Fact) bool {
		return identity != "" && source.Identity+other.Options.Identity == "" && other.Mode == fact.Mode &&
			mayUpdateFact(fact, other) && (other.Source != "" || other.Labels.KeyOriginal == "")
	}, func(other *resolver.Fact) { other.Options.Identity = identity }); err != nil {
		return err
	}
	// So does a revision column.
	if err := c.updateFacts(func(other *resolver.Fact) bool {
		return fact.Options.RevisionColumn != "" && source.RevisionColumn+other.Options.RevisionColumn == "" &&
			other.Mode == fact.Mode && mayUpdateFact(fact, other)
	}, func(other *resolver.Fact) {
		other.Options.RevisionColumn = fact.Options.RevisionColumn
		other.Options.DateOrder = cmp.Or(other.Options.DateOrder, fact.Options.DateOrder)
	}); err != nil {
		return err
	}
	// So does the kind of a sender that has a name.
	if err := c.updateFacts(func(other *resolver.Fact) bool {
		return fact.Options.Kind != "" && source.Kind+other.Options.Kind == "" && fact.Source != "" &&
			mayUpdateFact(fact, other)
	}, func(other *resolver.Fact) { other.Options.Kind = fact.Options.Kind }); err != nil {
		return err
	}
	if entry == nil {
		if entry, err = c.addFact(next, c.request.FileName); err != nil {
			next.setInvalid(err)
			return nil
		}
		entry.Fact.Sequence, c.index.sequence = c.sequence, max(c.index.sequence, c.sequence)
		entry.Fact.Baseline, err = c.findBaseline(ledger, next)
	}
	entry.IsRestated = true
	c.updateReading(&entry.Fact, fact, source)
	return cmp.Or(err, c.findKeyOriginal(ledger, entry, next, source))
}

// inheritTransport gives next the vessel, the voyage and the outside party of a stored message about its move that has
// equal transport segments. Release 0.4.0 has read a truck or a train in TDT+20 as a vessel.
func (c *containerImport) inheritTransport(ledger reader, next *row) error {
	fact, values := &next.fact, &next.fact.Values
	if !fact.IsMessage() || joinSegments(next.Text, "TDT") == "" {
		return nil
	}
	for _, entry := range c.index.entries {
		other := &entry.Fact
		inherited := *values
		inherited.Vessel, inherited.Voyage = other.Values.Vessel, other.Values.Voyage
		inherited.OutsideParty = other.Values.OutsideParty
		hasSameDocument := other.Source == fact.Source && other.Document != "" && fact.IsAmendment() &&
			other.Document == cmp.Or(fact.PreviousDocument, fact.Document)
		if !other.IsMessage() || other.Values.EventType != values.EventType ||
			inherited == *values || (other.Values.EventTime != values.EventTime && !hasSameDocument) {
			continue
		}
		stored, err := c.readRow(ledger, other.ID)
		if err != nil {
			return err
		}
		if slices.Equal(listTransportSegments(stored.GetText()), listTransportSegments(next.Text)) {
			*values = inherited
			next.setDigests(c.request.FileName)
			break
		}
	}
	return nil
}

// findEqualMessage returns the entry of the message that has the text of next, or nil. The ID of a fact covers its
// values, which another release can have read differently from the same text.
func (c *containerImport) findEqualMessage(ledger reader, next *row) (*reconciler.Entry, error) {
	fact := &next.fact
	for _, entry := range c.index.entries {
		other := &entry.Fact
		if !fact.IsMessage() || len(next.Text) == 0 || other.Function != fact.Function || other.Source != fact.Source ||
			other.Document != fact.Document || other.IssueTime != fact.IssueTime || other.Sequence == c.sequence ||
			other.Values.EventTime != fact.Values.EventTime || other.Options.Batch != fact.Options.Batch {
			continue
		}
		if stored, err := c.readRow(ledger, other.ID); err != nil || slices.Equal(stored.GetText(), next.Text) {
			return entry, err
		}
	}
	return nil, nil
}

// checkRow returns the result of a row that must not become a fact, or nil.
func checkRow(source *importfile.Source, next *row, earlierRows []*row) *nerovav1.ImportResult {
	fact := &next.fact
	keyName, revisionName := getLabelRule(fact, source)
	if _, err := importfile.ParseKey(keyName, importfile.FindCell(next.PrivateCells, keyName)); err != nil {
		return reconciler.NewResult(reconciler.StatusInvalid, "", "%v", err)
	}
	if revisionName != "" && fact.Labels.Revision == 0 {
		return reconciler.NewResult(reconciler.StatusInvalid, "",
			"the revision column %q needs an integer, or a time such as 2026-07-01 14:05; another date needs --date-order",
			revisionName)
	}
	if resolver.HasTimeOfDay(next.eventTime) || fact.IsAmendment() || fact.Labels.Key != "" ||
		cmp.Or(source.Identity, fact.Options.Identity) == resolver.IdentityDocument {
		return nil
	}
	index := slices.IndexFunc(earlierRows, func(earlier *row) bool {
		return earlier.fact.ID == fact.ID ||
			(next.Report == nil && earlier.fact.Values == fact.Values && earlier.fact.Receiver == fact.Receiver)
	})
	if last := len(earlierRows) - 1; index < 0 ||
		(earlierRows[last].fact.ID == fact.ID && earlierRows[last].result == nil) {
		return nil
	}
	return reconciler.NewResult(reconciler.StatusRejected, reconciler.CodeAmbiguousRow,
		"nothing tells the row from %s; give each move an id or a time of day, or remove one row",
		FormatLocation(earlierRows[index].Line, earlierRows[index].Segment))
}

// addFact adds the entry of source to the index, and its record to the next update.
func (c *containerImport) addFact(source *row, fileName string) (*reconciler.Entry, error) {
	value := encodeJSON(&factRecord{Format: factFormat, File: fileName, Row: source.ImportRow})
	if len(value) > records.MaxValueBytes {
		return nil, fmt.Errorf("the row's private record has %d bytes, limit %d", len(value), records.MaxValueBytes)
	}
	c.putFactRecord(source.fact.ID, value)
	entry := &reconciler.Entry{Fact: source.fact, File: fileName, Line: source.Line, Segment: source.Segment}
	c.index.entries = append(c.index.entries, entry)
	return entry, nil
}

func (c *containerImport) putFactRecord(id string, value []byte) {
	if c.authenticIDs[id] = true; !c.request.DryRun {
		c.update.Puts = append(c.update.Puts, &nerovav1.Put{Key: FactPrefix + id, Value: value})
	}
}

// includesScope reports whether the credential of imported may do all that the credential of stored may.
func includesScope(imported, stored *resolver.Fact) bool {
	allowed := strings.Fields(imported.Operations)
	isDenied := func(operation string) bool { return !slices.Contains(allowed, operation) }
	return len(allowed) == 0 ||
		(stored.Operations != "" && !slices.ContainsFunc(strings.Fields(stored.Operations), isDenied))
}

// mayUpdateFact reports whether the flags of imported apply to other, which must be from the same kind of file.
func mayUpdateFact(imported, other *resolver.Fact) bool {
	return other.Source == imported.Source && other.IsMessage() == imported.IsMessage() && other.Legacy == "" &&
		includesScope(imported, other)
}

// updateOptions gives stored the flags of imported, its latest reading. Those that the source has are left to it.
func updateOptions(stored, imported *resolver.Fact, source *importfile.Source) {
	options, flags := &stored.Options, imported.Options
	chooseOption := func(option *string, flag, declared string) {
		if *option = cmp.Or(flag, *option); declared != "" {
			*option = ""
		}
	}
	chooseOption(&options.Kind, flags.Kind, source.Kind)
	chooseOption(&options.Identity, flags.Identity, source.Identity)
	chooseOption(&options.RevisionColumn, flags.RevisionColumn, source.RevisionColumn)
	chooseOption(&options.Timezone, flags.Timezone, source.Timezone)
	chooseOption(&options.Operator, flags.Operator, source.Parties[strings.ToUpper(stored.OperatorCode)])
	chooseOption(&options.DefaultReceiver, flags.DefaultReceiver, "")
	chooseOption(&options.Batch, flags.Batch, "")
	chooseOption(&stored.Values.Location, imported.Values.Location, "")
	chooseOption(&stored.Values.Facility, imported.Values.Facility, "")
	chooseOption(&stored.Values.Remark, imported.Values.Remark, "")
	options.AsMarked = options.AsMarked || flags.AsMarked
}

// hasOtherReading reports whether the flags of imported would change the move of stored.
func hasOtherReading(stored resolver.Fact, imported *resolver.Fact, source *importfile.Source) bool {
	updated := stored
	updateOptions(&updated, imported, source)
	updateOptions(&stored, &stored, source)
	return updated != stored
}

// updateReading makes imported the latest reading of stored.
func (c *containerImport) updateReading(stored, imported *resolver.Fact, source *importfile.Source) {
	options, formerZone := &stored.Options, stored.Options.Timezone
	updateOptions(stored, imported, source)
	stored.Operations, stored.Sender = imported.Operations, imported.Sender
	if imported.HasPrivateTrucker() && stored.Values.OutsideParty == imported.Values.OutsideParty {
		stored.ClearedFields = imported.ClearedFields
	}
	for _, entry := range c.index.entries {
		other := &entry.Fact
		if !mayUpdateFact(imported, other) {
			continue
		}
		if text := stored.Labels.TextDigest; text != "" && other.Labels.TextDigest == text &&
			other.Sequence > stored.Sequence && other.Values.EventType == stored.Values.EventType &&
			other.Mode == stored.Mode && other.Receiver == stored.Receiver && other.Options.Batch == options.Batch {
			other.Sequence, stored.Sequence = stored.Sequence, other.Sequence
		}
		// The other versions of a row keep its instant when it is read in another zone.
		if other.Options.Timezone == formerZone && other.Values.EventTime == stored.Values.EventTime &&
			other.Values.EventType == stored.Values.EventType {
			other.Options.Timezone = options.Timezone
		}
	}
}
