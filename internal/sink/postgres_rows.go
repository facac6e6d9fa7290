package sink

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/ledger"
)

// sqlTable holds the statements that change one table of schema.sql. Each returns what it adds to the checksum.
type sqlTable struct {
	upsert, deletion string
	// name is quoted. keys and values are lists of columns, and rowHash is an expression of those.
	name, keys, values, rowHash string
}

// newSQLTable returns statements whose arguments are the keyColumns and, for the upsert, the valueColumns.
func newSQLTable(schema, name, keyColumns, valueColumns string) sqlTable {
	keys, values := strings.Fields(keyColumns), strings.Fields(valueColumns)
	var parameters []string
	for index := range len(keys) + len(values) {
		parameters = append(parameters, fmt.Sprint("$", index+1))
	}
	table := sqlTable{
		name: pgx.Identifier{schema, name}.Sanitize(), keys: strings.Join(keys, ", "), values: strings.Join(values, ", "),
	}
	table.rowHash = fmt.Sprintf(rowHashFormat, table.keys+", "+table.values)
	selection := fmt.Sprintf("%s WHERE (%s) = (%s)", table.name, table.keys, strings.Join(parameters[:len(keys)], ", "))
	// The last subquery sees the table as it was before the statement.
	table.upsert = table.formatUpsert("VALUES ("+strings.Join(parameters, ", ")+")") +
		fmt.Sprintf(" SELECT coalesce((SELECT hash FROM written) - coalesce((SELECT %s FROM %s), 0), 0)",
			table.rowHash, selection)
	table.deletion = fmt.Sprintf(
		"WITH deleted AS (DELETE FROM %s RETURNING %s AS hash) SELECT coalesce((SELECT -hash FROM deleted), 0)",
		selection, table.rowHash)
	return table
}

// formatUpsert returns a WITH clause that upserts the result of query. Its table written has the hash of each row.
func (t sqlTable) formatUpsert(query string) string {
	return fmt.Sprintf("WITH written AS (INSERT INTO %s (%s, %s) %s ON CONFLICT (%[2]s) DO UPDATE SET (%[3]s) = (%[5]s) "+
		"RETURNING %[6]s AS hash)",
		t.name, t.keys, t.values, query, qualifyColumns("excluded", t.values), t.rowHash)
}

func qualifyColumns(table, columns string) string {
	return table + "." + strings.ReplaceAll(columns, ", ", ", "+table+".")
}

// sqlTables maps the name of each table to its statements.
type sqlTables map[string]sqlTable

// newSQLTables returns the statements for tables whose names start with prefix.
func newSQLTables(schema, prefix string) sqlTables {
	return sqlTables{
		"containers": newSQLTable(schema, prefix+"containers", "container", `holder owner state held_since
			location facility vessel voyage load with_outside_party outside_party
			last_event last_event_time last_event_position details_access in_yard_since`),
		"events": newSQLTable(schema, prefix+"events", "position", `entry_index container action origin holder giver
			receiver commit_time event_type event_time event_time_text location facility vessel voyage load seals remark
			with_outside_party outside_party details_access corrected_by`),
		"holds":   newSQLTable(schema, prefix+"holds", "position", "container issuer scope reason details_access site"),
		"records": newSQLTable(schema, prefix+"records", "key raw_key", "value document version position time"),
	}
}

// eventTime is a time in RFC 3339, or empty.
type eventTime string

// convertArguments returns the API's values as SQL arguments, with NULL for each that the API omits.
func convertArguments(values ...any) []any {
	arguments := make([]any, len(values))
	for index, value := range values {
		switch value := value.(type) {
		case string:
			if value != "" {
				arguments[index] = value
			}
		case eventTime:
			if parsed, err := time.Parse(time.RFC3339Nano, string(value)); err == nil {
				arguments[index] = parsed
			}
		case *timestamppb.Timestamp:
			if value != nil {
				arguments[index] = value.AsTime()
			}
		case nerovav1.DetailsAccess:
			if value != nerovav1.DetailsAccess_DETAILS_ACCESS_UNSPECIFIED {
				arguments[index] = value.String()
			}
		default:
			arguments[index] = value
		}
	}
	return arguments
}

// keepLastOfEachKey returns items without those that a later one with the same key replaces.
func keepLastOfEachKey[Item any](items []Item, getKey func(Item) string) (kept []Item) {
	isReplaced := make(map[string]bool, len(items))
	for _, item := range slices.Backward(items) {
		if key := getKey(item); !isReplaced[key] {
			kept, isReplaced[key] = append(kept, item), true
		}
	}
	slices.Reverse(kept)
	return kept
}

// queueChanges queues the upserts in the order of tableNames, and then the deletions in the opposite order.
func (t sqlTables) queueChanges(batch *pgx.Batch, entries []*nerovav1.Entry, tableNames []string) {
	getRank := func(change *nerovav1.RowChange) int {
		index := slices.Index(tableNames, change.Table)
		if change.Deleted {
			return 2*len(tableNames) - index
		}
		return index
	}
	// No two tables have a key in common.
	entries = keepLastOfEachKey(entries, func(entry *nerovav1.Entry) string { return entry.Change.Key })
	slices.SortStableFunc(entries, func(left, right *nerovav1.Entry) int {
		return getRank(left.Change) - getRank(right.Change)
	})
	for _, entry := range entries {
		change := entry.Change
		table, isKnown := t[change.Table]
		switch event, hold := change.Event, change.Hold; {
		case !isKnown: // A later release has added it.
		case change.Deleted:
			batch.Queue(table.deletion, change.Key)
		case event != nil:
			position, _ := ledger.ParsePosition(change.Key) // The node has formatted it.
			batch.Queue(table.upsert, convertArguments(change.Key, position.Index, change.Container, event.Action,
				event.Origin, event.Holder, event.Giver, event.Receiver,
				event.CommitTime, event.EventType, eventTime(event.EventTime), event.EventTime,
				event.Location, event.Facility, event.Vessel, event.Voyage, event.Load, event.Seals, event.Remark,
				event.WithOutsideParty, event.OutsideParty, event.DetailsAccess, event.CorrectedBy)...)
		case hold != nil:
			batch.Queue(table.upsert, convertArguments(change.Key, change.Container, hold.Issuer, hold.Scope, hold.Reason,
				hold.DetailsAccess, hold.Site)...)
		default:
			row, last := change.Summary, change.Summary.LastEvent
			batch.Queue(table.upsert, convertArguments(change.Key, row.Holder, row.Owner, row.State, row.HeldSince,
				row.Location, row.Facility, row.Vessel, row.Voyage, row.Load, row.WithOutsideParty, row.OutsideParty,
				last.EventType, eventTime(last.EventTime), last.Position, last.DetailsAccess, row.InYardSince)...)
		}
	}
}

// maxKeyColumnBytes keeps key and raw_key within the 2,704 bytes of a B-tree row. Only U+FFFD makes a key that long.
const maxKeyColumnBytes = 1536

func (t sqlTables) queueRecords(batch *pgx.Batch, records []*nerovav1.Record) {
	for _, record := range keepLastOfEachKey(records, (*nerovav1.Record).GetKey) {
		key, rawKey := strings.ReplaceAll(record.Key, "\x00", "\uFFFD"), []byte{}
		if key != record.Key {
			rawKey = []byte(record.Key)
		}
		if len(key) > maxKeyColumnBytes {
			batch.Queue(t["records"].deletion, key, rawKey) // Release 0.4.0 has stored it whole if it compressed well.
			key = strings.ToValidUTF8(key[:maxKeyColumnBytes], "")
		}
		if record.GetDeleted() {
			batch.Queue(t["records"].deletion, key, rawKey)
			continue
		}
		var document string // Without a prepared statement, the driver would send bytes as bytea.
		if record.ValueEncoding == "" && isValidJSONB(record.Value) {
			document = string(record.Value)
		}
		batch.Queue(t["records"].upsert, convertArguments(
			key, rawKey, append([]byte{}, record.Value...), document, record.Version, record.Position, record.Time)...)
	}
}
