package custody

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/extension"
	"github.com/nerova-freight/ledger/contract/custody/operator"
)

// This file says who reads a container's details as its operator. Package operator says who can become that.

// GetOperator returns the company that has been assigned to operate container, or else the owner of its prefix, or "".
func GetOperator(state contract.Reader, config *consortium.Config, container *Container) string {
	return cmp.Or(container.FindAssignedOperator(state), FindPrefixOwner(config, container.Number))
}

// GetOperator is the function GetOperator after the operations so far.
func (f *Forecast) GetOperator(container *Container) string {
	return GetOperator(f.state, f.Clock.Config, container)
}

// GetOperator is the function GetOperator for Container.
func (d *DryRun) GetOperator() string { return GetOperator(d.state, d.clock.Config, &d.Container) }

// FindAssignedOperator returns "" for the default. It reads state only for an operator that the row does not name.
func (c *Container) FindAssignedOperator(state contract.Reader) string {
	switch c.flags & operatorFlags {
	case 0:
		return ""
	case flagOperatorIsHolder:
		return c.Holder
	case flagOperatorIsPrevious:
		return c.PreviousHolder
	}
	return loadOperator(state, c.Number).Name
}

func loadOperator(state contract.Reader, number string) extension.Operator {
	return extensionRules.GetOperator(extensionReader{state}, number)
}

// LoadOperator returns the container's operator and assignment, and whether that awaits an answer at clock: it can be
// accepted, or leaves the operator uncertain. It reads nothing for a container that has neither.
func (c *Container) LoadOperator(state contract.Reader, clock Clock) (row operator.Row, isAwaited bool, err error) {
	if c.flags&extensionFlags == 0 {
		return row, false, nil
	}
	row, err = operator.LoadRow(extensionReader{state}, c.Number)
	config := clock.Config
	return row, row.IsUncertain(config) || row.CanBeAccepted(config, clock.Time, findOwner(state, config, c.Number)), err
}

// HasHadOperator reports whether container number has or had an assigned operator.
func HasHadOperator(state contract.Reader, config *consortium.Config, number string) bool {
	return config.HasRuleVersion(consortium.RuleVersion6) && loadOperator(state, number).StartIndex != 0
}

// setAssignedOperator must follow each change of the operator or the holders.
func (c *Container) setAssignedOperator(name string) {
	c.flags &^= operatorFlags
	switch name {
	case "":
	case c.Holder:
		c.flags |= flagOperatorIsHolder
	case c.PreviousHolder:
		c.flags |= flagOperatorIsPrevious
	default:
		c.flags |= operatorFlags
	}
}

// findOperator is GetOperator for the operation's container. It returns "" if the operation concerns a time before that
// operator's, or if an offline recovery can have lost a later operator.
func (e *execution) findOperator() string {
	operation := &e.operation
	// subjectIndex is the entry whose time the operation concerns, or 0 for the present.
	var subjectIndex uint64
	var lateEventTime int64
	switch kind := operation.Kind; {
	case operation.IsLateMovement():
		subjectIndex, lateEventTime = cmp.Or(e.output.Reference, operation.Reference), operation.Event.Time.UnixMilli
	case kind == KindCorrect || kind == KindRetract || kind == KindDeclineCorrection:
		subjectIndex = e.output.Reference
	case kind == KindAnnul:
		subjectIndex = e.container.LastIndex
	}
	if e.isVersion6 && (subjectIndex != 0 || e.container.flags.has(flagExtensionRow)) {
		current := loadOperator(e.State, e.container.Number)
		if current.IsUncertain(e.Config) || current.StartsAfter(e.Config, cmp.Or(subjectIndex, e.Index), lateEventTime) {
			return ""
		}
	}
	if e.container.flags&operatorFlags != 0 {
		return e.container.FindAssignedOperator(e.State)
	}
	return e.findPrefixOwner()
}

// excludesGiver reports whether giver is the owner, and reads the holder's details only if it is the operator at their
// commit. That is so from an assignment on. giver is "" if it is unknown.
func excludesGiver(state contract.Reader, config *consortium.Config, container *Container, giver string) bool {
	if container.flags&extensionFlags == 0 || (giver != "" && giver != findOwner(state, config, container.Number)) {
		return false
	}
	current := loadOperator(state, container.Number)
	return current.OpenIndex != 0 || (current.Name != "" && current.Name != giver)
}

func (e *execution) excludesGiver(giver string) bool {
	return excludesGiver(e.State, e.Config, &e.container, giver)
}

// findOwner returns the company that has reserved the prefix of number, or else the registrant that state names.
func findOwner(state contract.Reader, config *consortium.Config, number string) string {
	if owner := FindPrefixOwner(config, number); owner != "" {
		return owner
	}
	value, _ := state.Get(appendKey(nil, containerPrefix, number))
	stored, _ := decodeRegistration(bytes.Clone(value)) // A row of rule version 1 has no registrant.
	return stored.registrant
}

// PrecedesOperator reports whether the event of entry, which can be a prediction, is from before the present operator.
func (f *Forecast) PrecedesOperator(entry *HistoryEntry) bool {
	if !f.Clock.Config.HasRuleVersion(consortium.RuleVersion6) {
		return false
	}
	current := loadOperator(f.state, entry.Operation.Container)
	if transferIndex := entry.GetEndingTransferIndex(); transferIndex != 0 {
		return current.StartsAfter(f.Clock.Config, transferIndex, entry.Operation.Event.Time.UnixMilli)
	}
	return current.StartsAfter(f.Clock.Config, entry.Index, 0)
}

// SelectReadingGiver returns giver if it reads entry, a holder's movement or remark, as the giver of that custody, and
// otherwise "". entry is nil for a new one in the present custody.
func (f *Forecast) SelectReadingGiver(container *Container, giver string, entry *HistoryEntry) string {
	config := f.Clock.Config
	if excludesGiver(f.state, config, container, giver) ||
		(entry != nil && f.PrecedesOperator(entry) && giver == findOwner(f.state, config, container.Number)) {
		return ""
	}
	return giver
}

// ChangesOperator reports whether the entry is the acceptance of an assignment, or the end of an operator.
func (h *HistoryEntry) ChangesOperator() bool {
	subtype := h.Operation.Subtype
	return h.Output.Action == ActionExtended &&
		(subtype == extension.SubtypeAcceptOperator || subtype == extension.SubtypeEndOperator)
}

// FindOperatorAt returns the assigned operator of container number just after the entry at index, or "". It calls
// visit, unless nil, with each company that a later change has replaced, newest first, until that returns false.
func (r *HistoryReader) FindOperatorAt(
	state contract.Reader, number string, index uint64, visit func(replaced string) bool,
) (string, error) {
	if !r.Clock.Config.HasRuleVersion(consortium.RuleVersion6) {
		return "", nil
	}
	row, err := operator.LoadRow(extensionReader{state}, number)
	current := row.Operator
	for readCount := 0; err == nil && current.StartIndex > index; readCount++ {
		if readCount == MaxScannedEntryCount {
			return "", fmt.Errorf("%w: %s has over %d later operators", ErrHistoryTooLong, number, readCount)
		}
		var change HistoryEntry
		if change, err = readHistoryEntry(r.ReadEntry, number, current.StartIndex); err == nil {
			current, err = operator.DecodePreviousOperator(change.Output.ExtensionData)
		}
		if err == nil && visit != nil && !visit(cmp.Or(current.Name, change.Output.Counterparty)) {
			break
		}
	}
	return current.Name, err
}

// FindOperatorAt is HistoryReader.FindOperatorAt after the operations so far.
func (f *Forecast) FindOperatorAt(number string, index uint64) (string, error) {
	return f.HistoryReader.FindOperatorAt(f.state, number, index, nil)
}
