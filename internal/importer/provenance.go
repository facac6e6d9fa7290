package importer

import (
	"fmt"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
)

// Release 0.4.0 introduced indexes, facts and sources, and denies their keys to a credential with a list of operations.
// An earlier release let such a credential write them. An import of 0.4.0 can have rewritten that index since, but
// never a fact's record, so that record shows whether an import has admitted the fact.

// minImportRuleVersion is that of the company's rules in the first log entry of release 0.4.0.
const minImportRuleVersion = 5

// isAuthenticRecord reports whether record exists, and was written under a release that protects its key.
func isAuthenticRecord(source *custodyquery.Source, record records.Record) (bool, error) {
	if record.Version == 0 {
		return false, nil
	}
	entry, err := source.Query.GetEntry(contract.Private, record.Index)
	return entry.RuleVersion >= minImportRuleVersion, err
}

// readSourceRecord returns the record of the source called name, whose Version is 0 if it is absent.
func readSourceRecord(source *custodyquery.Source, name string) (records.Record, error) {
	record, err := source.Query.GetRecord(GetSourceKey(name))
	if err != nil || record.Version == 0 {
		return record, err
	}
	isAuthentic, err := isAuthenticRecord(source, record)
	if err == nil && !isAuthentic {
		err = containerError{fmt.Errorf("record %s precedes release 0.4.0, so no import stored it; delete it", record.Key)}
	}
	return record, err
}

// isAuthenticFact reports whether an import or a decision has stored the record of the fact with id.
func (c *containerImport) isAuthenticFact(source reader, id string) (bool, error) {
	if c.authenticIDs[id] {
		return true, nil
	}
	record, err := source.Query.GetRecord(FactPrefix + id)
	if err == nil {
		c.authenticIDs[id], err = isAuthenticRecord(source.Source, record)
	}
	return c.authenticIDs[id], err
}

// confirmFact adds a record without a row to the update, unless the fact of entry has an authentic one. Such a
// fact can name any shared entry, so discarding it withdraws none.
func (c *containerImport) confirmFact(source reader, entry *reconciler.Entry) error {
	isAuthentic, err := c.isAuthenticFact(source, entry.Fact.ID)
	if err != nil || isAuthentic {
		return err
	}
	if binding := &entry.Binding; c.request.Discard && entry.Fact.Legacy == "" && binding.Position != "" {
		binding.Adopted, binding.Amendment, binding.IsProposed = new(binding.Applied), "", false
	}
	c.putFactRecord(entry.Fact.ID, encodeJSON(&factRecord{Format: factFormat, File: entry.File}))
	return nil
}
