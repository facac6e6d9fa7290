package importer

import (
	"cmp"
	"encoding/json"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// The versions of a CSV row can be imported with and without the flags that name its id and revision columns, under
// different sources, or by an earlier release. Their cells still relate them.

// inheritColumns gives next the id and revision columns of its sender's earlier rows, if it has a value in them and
// neither a flag nor its source names any. The flags of a credential with fewer operations do not apply to it.
// Files without a source can have different senders, so they inherit no id column.
func (c *containerImport) inheritColumns(next *row, source *importfile.Source) {
	fact, options := &next.fact, &next.fact.Options
	if fact.IsMessage() {
		return
	}
	for _, entry := range c.index.entries {
		other := &entry.Fact
		if other.Source != fact.Source || other.Mode != fact.Mode || !includesScope(other, fact) {
			continue
		}
		header, isColumn := strings.CutPrefix(other.Options.Identity, resolver.IdentityColumnPrefix)
		if isColumn && fact.Source != "" && source.Identity+options.Identity == "" &&
			computeKey(next.PrivateCells, header) != "" {
			options.Identity = other.Options.Identity
		}
		if column := other.Options.RevisionColumn; column != "" && source.RevisionColumn+options.RevisionColumn == "" {
			dateOrder := cmp.Or(options.DateOrder, other.Options.DateOrder)
			revision, _ := parseRevision(importfile.FindCell(next.PrivateCells, column), cmp.Or(source.DateOrder, dateOrder))
			if revision != 0 {
				options.RevisionColumn, options.DateOrder = column, dateOrder
			}
		}
	}
}

// findKeyOriginal relates entry, the unsent fact of next, to the rows with its value in the id column that its key does
// not join. It continues the only such move of an earlier release, and is held as a possible copy of any other.
func (c *containerImport) findKeyOriginal(
	ledger reader, entry *reconciler.Entry, next *row, source *importfile.Source,
) error {
	fact := &entry.Fact
	if fact.IsMessage() || fact.Baseline != "" || entry.Binding.Position != "" ||
		entry.Progress == reconciler.ProgressDone {
		return nil
	}
	if next.fact.Labels.Key == "" {
		c.findUndeclaredKeyOriginal(fact, next, source)
		return nil
	}
	header, _ := getLabelRule(&next.fact, source)
	var originals []*resolver.Fact
	for _, candidate := range c.index.entries {
		other := &candidate.Fact
		if other.IsMessage() || other.Mode != fact.Mode || other.Values.EventType != fact.Values.EventType ||
			other.Legacy == resolver.LegacyAlias || (other.Legacy == "" && other.Source == fact.Source) ||
			other.Sequence >= fact.Sequence || other.Decision.IsDiscarded || other.IsReadingOf(fact) {
			continue
		}
		key, err := c.readColumnKey(ledger, other, header)
		if err != nil {
			return err
		}
		if key == next.fact.Labels.Key {
			originals = append(originals, other)
		}
	}
	if len(originals) == 1 && originals[0].Legacy != "" {
		fact.Baseline = originals[0].ID
	} else if len(originals) > 0 {
		fact.Labels.KeyOriginal = originals[0].ID
	}
	return nil
}

// findUndeclaredKeyOriginal marks fact, which has no key, as a possible copy of an earlier row of its source and type
// whose id column has the same header and value in next.
func (c *containerImport) findUndeclaredKeyOriginal(fact *resolver.Fact, next *row, source *importfile.Source) {
	for _, candidate := range c.index.entries {
		other := &candidate.Fact
		if other.Labels.Key == "" || other.IsMessage() || other.Source != fact.Source || other.Mode != fact.Mode ||
			other.Values.EventType != fact.Values.EventType || other.Sequence >= fact.Sequence || other.Decision.IsDiscarded {
			continue
		}
		if header, _ := getLabelRule(other, source); computeKey(next.PrivateCells, header) == other.Labels.Key {
			fact.Labels.KeyOriginal = other.ID
		}
	}
}

// readColumnKey returns the key that fact has in the private column with header, or "".
func (c *containerImport) readColumnKey(ledger reader, fact *resolver.Fact, header string) (string, error) {
	if key, isCached := c.columnKeys[[2]string{header, fact.ID}]; isCached {
		return key, nil
	}
	cells, err := c.readCells(ledger, fact.ID)
	if fact.Legacy != "" && err == nil {
		stored, readErr := ledger.Query.GetRecord(KeyPrefix + fact.ID)
		var record moveRecord
		if err = readErr; stored.Version != 0 && json.Unmarshal(stored.Value, &record) != nil {
			err = cmp.Or(err, newRecordError(stored.Key))
		}
		for name, value := range record.Columns {
			cells = append(cells, &nerovav1.ImportCell{Name: name, Value: value})
		}
	}
	if err != nil {
		return "", err
	}
	if c.columnKeys == nil {
		c.columnKeys = map[[2]string]string{}
	}
	key := computeKey(cells, header)
	c.columnKeys[[2]string{header, fact.ID}] = key
	return key, nil
}

// computeKey returns the value of Labels.Key for the cell called name, or "" if that has no id.
func computeKey(cells []*nerovav1.ImportCell, name string) string {
	if key, _ := importfile.ParseKey(name, importfile.FindCell(cells, name)); key != "" {
		return importfile.ComputeDigest(key)
	}
	return ""
}
