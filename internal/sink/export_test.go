package sink

import "time"

func (p *Postgres) SetMinResponseTimeout(timeout time.Duration) { p.minResponseTimeout = timeout }

func (p *Postgres) SetMinSlowPageDuration(duration time.Duration) { p.minSlowPageDuration = duration }

// FormatChecksumQuery returns a query with one row for each stream, which is "true" if its stored checksum is right.
func (p *Postgres) FormatChecksumQuery() string {
	tables := newSQLTables(p.Schema, "")
	return "SELECT (checksum = CASE stream WHEN 'custody' THEN " + tables.formatChecksum(custodyStream) + " ELSE " +
		tables.formatChecksum(recordsStream) + " END)::text FROM cursors"
}
