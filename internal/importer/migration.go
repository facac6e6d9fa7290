package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
	"github.com/nerova-freight/ledger/ledger"
)

// A container's records of format 1 and 2 are converted before its first fact. A move's record becomes a baseline whose
// desired values are its last applied ones, so the conversion sends nothing. A waiting record becomes ordinary facts.

// aliasPrefix and a row's fingerprint, or "route/" and a digest, name a record whose value is the key of a move.
const aliasPrefix = CommonPrefix + "-alias/"

type legacyReport struct {
	Report *nerovav1.ImportReport     `json:"report"`
	Shared *nerovav1.CustodyOperation `json:"shared"`
}

// legacyRecord is a record of format 1 or 2 under KeyPrefix or WaitingPrefix.
type legacyRecord struct {
	moveRecord
	// ContainerVersion is what the transaction of a move without a committed Position expected.
	ContainerVersion uint64 `json:"container_version"`
	// Reports has some of the move's reports, the latest last, if there are several.
	Reports []legacyReport `json:"reports"`
	// The remaining fields are those of a waiting record.
	Row        *nerovav1.ImportRow `json:"row"`
	Batch      string              `json:"batch"`
	Operations []string            `json:"operations"`

	// id is the key without its prefix.
	id string
}

// hasCommittedEntry reports whether Position is known to have committed. Format 1 also has those of rejections.
func (l *legacyRecord) hasCommittedEntry() bool {
	return l.Position != "" && (l.Format > 1 || l.Status == reconciler.StatusCommitted)
}

// markLegacyContainers sets hasMoveRecords and hasWaitingRecords.
func (r *runner) markLegacyContainers(source *custodyquery.Source) error {
	var all, unindexed []string
	for _, container := range r.containers {
		version, err := source.Query.GetRecordVersion(getPageKey(container.number, 0))
		if err != nil {
			return err
		}
		if all = append(all, container.number); version == 0 {
			unindexed = append(unindexed, container.number)
		}
	}
	scan := source.Query.GetScan(records.Name)
	return cmp.Or(
		visitContainers(scan, KeyPrefix, unindexed,
			func(number string) { r.containerByNumber[number].hasMoveRecords = true }),
		visitContainers(scan, WaitingPrefix, all,
			func(number string) { r.containerByNumber[number].hasWaitingRecords = true }))
}

// visitContainers calls visit with each of numbers that has a key under prefix. Starting a scan costs as much as
// reading thousands of keys, so it starts a new one only to skip more than maxSkippedKeyCount.
func visitContainers(scan contract.ScanFunc, prefix string, numbers []string, visit func(number string)) (err error) {
	const maxSkippedKeyCount = 1024
	slices.Sort(numbers)
	for skippedCount := maxSkippedKeyCount; len(numbers) > 0 && skippedCount == maxSkippedKeyCount && err == nil; {
		skippedCount = 0
		err = scan.ScanPrefix(prefix, numbers[0], func(suffix, _ []byte) bool {
			number, _, _ := bytes.Cut(suffix, []byte("/"))
			for skippedCount++; len(numbers) > 0 && numbers[0] <= string(number); numbers, skippedCount = numbers[1:], 0 {
				if numbers[0] == string(number) {
					visit(numbers[0])
				}
			}
			return len(numbers) > 0 && skippedCount < maxSkippedKeyCount
		})
	}
	return err
}

func (c *containerImport) readLegacyRecords(source reader, prefix string) (found []*legacyRecord, err error) {
	var keys []string
	err = source.Query.GetScan(records.Name).ScanPrefix(prefix+c.number+"/", "", func(suffix, _ []byte) bool {
		if key := prefix + c.number + "/" + string(suffix); isImportKey(key) { // A scoped credential can write any other.
			keys = append(keys, key)
		}
		return true
	})
	for _, key := range keys {
		stored, err := source.Query.GetRecord(key)
		record := &legacyRecord{id: strings.TrimPrefix(key, prefix)}
		switch {
		case err != nil:
			return nil, err
		case stored.Version == 0:
			return nil, errOutdatedPlan
		case json.Unmarshal(stored.Value, record) != nil || record.Format < 1 || record.Format > moveFormat:
			return nil, newRecordError(key)
		case record.Format < moveFormat:
			record.Columns = nil
			if err := source.recordMemory.addBytes(estimateRecordMemory(encodeJSON(record))); err != nil {
				return nil, err
			}
			found = append(found, record)
		}
	}
	return found, err
}

// convertLegacyRecords converts records until the update is full.
func (c *containerImport) convertLegacyRecords(source reader) (err error) {
	var moves, waiting []*legacyRecord
	if (c.index.version == 0 && c.hasMoveRecords) || c.index.nextLegacyID != "" {
		moves, err = c.readLegacyRecords(source, KeyPrefix)
	}
	if c.hasWaitingRecords && err == nil {
		waiting, err = c.readLegacyRecords(source, WaitingPrefix)
	}
	if err != nil {
		return err
	}
	// The waiting record has everything about a move that has not been sent.
	moves = slices.DeleteFunc(moves, func(move *legacyRecord) bool {
		return move.Status == reconciler.StatusWaiting && move.Position == "" &&
			slices.ContainsFunc(waiting, func(record *legacyRecord) bool {
				return record.id == move.id || (record.File == move.File && record.Segment == move.Segment)
			})
	})
	namedPositions := map[string]bool{}
	for _, move := range moves {
		if move.hasCommittedEntry() {
			namedPositions[move.Position] = true
		}
	}
	moves = slices.DeleteFunc(moves, func(move *legacyRecord) bool { return move.id < c.index.nextLegacyID })
	if c.index.nextLegacyID = ""; len(moves) > 0 {
		if err := c.convertMoveRecords(source, moves, namedPositions); err != nil {
			return err
		}
	}
	for _, record := range waiting {
		if c.isUpdateFull() {
			return errUpdateFull
		}
		if c.convertWaitingRecord(record) != nil {
			return newRecordError(WaitingPrefix + record.id)
		}
	}
	return nil
}

// convertMoveRecords takes the positions that any of the container's records names.
func (c *containerImport) convertMoveRecords(
	source reader, moves []*legacyRecord, namedPositions map[string]bool,
) (err error) {
	history := &reconciler.Input{Company: c.company, Config: source.Clock.Config}
	history.DryRun, err = source.NewDryRun(c.number, func(entry *custody.HistoryEntry) bool {
		return !slices.ContainsFunc(moves, func(move *legacyRecord) bool {
			if position, err := ledger.ParsePosition(move.Position); err == nil && move.hasCommittedEntry() {
				return entry.Index > position.Index
			}
			return entry.Output.Version > move.ContainerVersion
		})
	})
	isNamed := map[*custody.Record]bool{}
	for position := range namedPositions {
		if err == nil {
			isNamed[history.FindMove(position)] = true
		}
	}
	for _, move := range moves {
		if err != nil || c.isUpdateFull() {
			c.index.nextLegacyID = move.id
			return cmp.Or(err, errUpdateFull)
		}
		if move.Shared == nil || c.convertMoveRecord(history, move, c.findLegacyEntry(history, move, isNamed)) != nil {
			return newRecordError(KeyPrefix + move.id)
		}
	}
	return nil
}

// findLegacyEntry returns the entry that the record's import made or found, or nil. Even a rejected row can have one,
// because an attempt of another import may have been in flight. It is none of isNamed, which other records have. A
// cancelled move without a position has sent nothing, and so has no entry that stands.
func (c *containerImport) findLegacyEntry(
	history *reconciler.Input, move *legacyRecord, isNamed map[*custody.Record]bool,
) *custody.Record {
	if move.hasCommittedEntry() {
		return history.FindMove(move.Position)
	}
	return history.FollowAcceptance(history.FindNewest(func(record *custody.Record) bool {
		sent := &record.Operation
		isCreation := slices.Contains([]custody.Kind{
			custody.KindRegister, custody.KindHandoff, custody.KindReceive, custody.KindMovement,
		}, sent.Kind)
		entry := history.FollowAcceptance(record)
		return isCreation && record.Origin == c.company && !isNamed[entry] &&
			(move.Report.GetFunction() != importfile.FunctionCancellation || move.Status == reconciler.StatusPending ||
				(entry != nil && entry.IsWithdrawn())) &&
			custody.CountVersionChanges(move.ContainerVersion, record.Output.Version) == 1 &&
			(move.Report != nil || strings.EqualFold(move.Shared.To, sent.Company) || sent.Kind == custody.KindReceive) &&
			slices.ContainsFunc(append(move.Reports, legacyReport{Shared: move.Shared}), func(report legacyReport) bool {
				return strings.EqualFold(report.Shared.GetEventType(), sent.Event.Type) &&
					resolver.ParseTime(report.Shared.GetEventTime()).UnixMilli == sent.Event.Time.UnixMilli
			})
	}))
}

func (c *containerImport) convertReport(mode string, report legacyReport) (*row, error) {
	if report.Shared == nil {
		return nil, fmt.Errorf("a report of %s has no shared fields", c.number)
	}
	return c.convertRow(&nerovav1.ImportRow{Mode: mode, Report: report.Report, Shared: report.Shared})
}

// getLegacyMode returns the mode of move, which its record lacks. record is its entry, or nil.
func getLegacyMode(move *legacyRecord, record *custody.Record) string {
	switch shared := move.Shared; {
	case move.Report != nil:
	case shared.To != "":
		return importfile.ModeHandoff
	case record != nil && record.Output.Action == custody.ActionRegistered,
		record == nil && shared.EventType+shared.EventTime+shared.OutsideParty == "":
		return importfile.ModeRegister
	}
	return importfile.ModeMovement
}

// convertMoveRecord takes the entry of move, or nil.
func (c *containerImport) convertMoveRecord(
	history *reconciler.Input, move *legacyRecord, record *custody.Record,
) error {
	mode := getLegacyMode(move, record)
	state, err := c.convertReport(mode, legacyReport{move.Report, move.Shared})
	if err != nil {
		return err
	}
	aliases := []resolver.Fact{}
	for _, report := range move.Reports {
		alias, err := c.convertReport(mode, report)
		if err != nil {
			return err
		}
		aliases = append(aliases, alias.fact)
	}
	entry := &reconciler.Entry{
		Fact: state.fact, File: move.File, Line: move.Line, Segment: move.Segment, Progress: reconciler.ProgressRejected,
	}
	entry.Fact.ID, entry.Fact.Legacy = move.id, resolver.LegacyState
	switch {
	case record != nil:
		isUnsettled := move.Action == custody.ActionCorrectionProposed.String() || !IsSuccess(move.Status)
		history.BindLegacyEntry(entry, record, isUnsettled)
		for _, values := range history.ListVersions(record) {
			if values != entry.Fact.Values {
				aliases = append(aliases, resolver.Fact{Mode: mode, Receiver: entry.Fact.Receiver, Values: values})
			}
		}
	case move.Report.GetFunction() == importfile.FunctionCancellation:
		entry.Progress = reconciler.ProgressDone
	case move.Status == reconciler.StatusPending:
		entry.AttemptVersion = move.ContainerVersion + 1
	case !move.hasCommittedEntry():
		entry.Fact.Legacy = resolver.LegacyRejected
	}
	c.index.entries = append(c.index.entries, entry)
	for index, alias := range aliases {
		alias.ID, alias.Legacy, alias.Baseline = fmt.Sprintf("%s-a%d", move.id, index), resolver.LegacyAlias, move.id
		c.index.entries = append(c.index.entries, &reconciler.Entry{Fact: alias, Progress: entry.Progress})
	}
	return nil
}

// convertWaitingRecord adds the record's reports as facts with sequence 0, which stay in one move and in their order.
func (c *containerImport) convertWaitingRecord(record *legacyRecord) error {
	reports, previousID := record.Reports, ""
	if len(reports) == 0 {
		reports = []legacyReport{{record.Row.GetReport(), record.Row.GetShared()}}
	}
	for index, report := range reports {
		converted, err := c.convertReport(importfile.ModeMovement, report)
		if err != nil {
			return err
		}
		converted.Line, converted.Segment, converted.PrivateCells = record.Line, record.Segment, record.Row.GetPrivateCells()
		fact := &converted.fact
		fact.ID, fact.Operations, fact.Decision.SameAs = record.id, strings.Join(record.Operations, " "), previousID
		fact.Options.Identity, fact.Options.Batch = resolver.IdentityEvent, record.Batch
		if c.index.findEntry(fact.ID) != nil {
			fact.ID, fact.Baseline = fmt.Sprintf("%s-w%d", record.id, index), record.id
		}
		entry, err := c.addFact(converted, record.File)
		if err != nil {
			return err
		}
		entry.Progress, previousID = reconciler.ProgressWaiting, fact.ID
	}
	c.update.Deletes = append(c.update.Deletes, &nerovav1.Delete{Key: WaitingPrefix + record.id})
	return nil
}

// adoptWaitingReports gives the converted waiting reports of the event type of next, which have no sender, its source.
// It returns the one that next repeats, or nil.
func (c *containerImport) adoptWaitingReports(next *row) (repeated *reconciler.Entry) {
	for _, entry := range c.index.entries {
		fact := &entry.Fact
		if next.Report == nil || fact.Sequence != 0 || fact.Legacy != "" ||
			fact.Values.EventType != next.fact.Values.EventType {
			continue
		}
		fact.Source = cmp.Or(fact.Source, next.fact.Source)
		fact.Options.Identity = cmp.Or(next.fact.Options.Identity, fact.Options.Identity)
		values := next.fact.Values
		values.EventTime, values.Location, values.Facility = next.Shared.EventTime, fact.Values.Location, fact.Values.Facility
		if fact.Function == next.fact.Function && fact.Document == next.fact.Document &&
			strings.HasPrefix(next.fact.IssueTime, fact.IssueTime) && values.ListDifferences(&fact.Values) == nil {
			repeated = entry
		}
	}
	return repeated
}

// findBaseline returns the ID of the converted move that has the key or the fingerprint of next, or "".
func (c *containerImport) findBaseline(source reader, next *row) (string, error) {
	if c.index.entries[0].Fact.Legacy == "" {
		return "", nil
	}
	fact, values := &next.fact, &next.fact.Values
	keys := []string{next.computeLegacyKey(fact.Mode)}
	if next.Report == nil {
		keys = append(keys, aliasPrefix+next.Fingerprint)
	}
	switch route := []any{fact.Options.Batch, c.number}; {
	case next.Report != nil:
	case fact.Mode == importfile.ModeHandoff && next.eventTime.IsZero():
		keys = append(keys, aliasPrefix+"route/"+importfile.ComputeDigest(append(route, fact.Receiver)...))
	case fact.Mode == importfile.ModeMovement:
		if next.eventTime.IsZero() {
			route = append(route, values.EventType, values.Location, values.OutsideParty)
			keys = append(keys, aliasPrefix+"route/"+importfile.ComputeDigest(route...))
		}
		// Format 1 is from a release that registered the containers of every file without receivers.
		if values.EventType+values.EventTime != "" {
			keys = append(keys, next.computeLegacyKey(importfile.ModeRegister))
		} else if registration := c.index.findEntry(strings.TrimPrefix(next.computeLegacyKey(importfile.ModeRegister),
			KeyPrefix)); registration != nil && values.OutsideParty != "" &&
			registration.Fact.Values.OutsideParty == values.OutsideParty {
			keys = append(keys, KeyPrefix+registration.Fact.ID)
		}
	}
	for _, key := range keys {
		if strings.HasPrefix(key, aliasPrefix) {
			alias, err := source.Query.GetRecord(key)
			if err != nil {
				return "", err
			}
			key = string(alias.Value)
		}
		if entry := c.index.findEntry(strings.TrimPrefix(key, KeyPrefix)); entry != nil && entry.Fact.Legacy != "" {
			return entry.Fact.ID, nil
		}
	}
	return "", nil
}

// computeLegacyKey returns the key that the formats 1 and 2 gave to the row's move in mode.
func (r *row) computeLegacyKey(mode string) string {
	fact := &r.fact
	parts := []any{mode, fact.Options.Batch, r.container, fact.Receiver, fact.Values.EventType}
	if !r.eventTime.IsZero() {
		parts = append(parts, r.eventTime.UnixMilli)
	} else {
		parts = append(parts, fact.Values.Location)
		if mode == importfile.ModeMovement {
			parts = append(parts, fact.Values.OutsideParty)
		}
		for _, seal := range fact.Values.ListSeals() {
			parts = append(parts, strings.TrimLeft(seal, "0"))
		}
		if r.Report != nil {
			parts = append(parts, fact.Document, fact.PreviousDocument)
		}
	}
	return KeyPrefix + r.container + "/" + importfile.ComputeDigest(parts...)
}
