package sink_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Another checksum for these rows would make every sink with these schema versions copy its tables again.
func TestChecksumKeepsItsStoredFormat(t *testing.T) {
	tables, stopSink := startFilledSink(t)
	stopSink()
	tables.executeStatements(`TRUNCATE containers, events, holds, records; SET timezone = 'Asia/Tokyo';
		INSERT INTO containers VALUES ('CSQU3054383', 'port1', 'carrier1', 'in-yard', '2026-07-01 08:00Z', 'NLRTM', 'RWG',
			'9811000', '042W', 'laden', true, 'Müller', 'GTIN', '2026-07-01 09:00Z', 'shared:7', 'READABLE',
			'2026-07-01 09:00Z');
		INSERT INTO events VALUES ('shared:7', 7, 'CSQU3054383', 'received', 'port1', 'port1', 'carrier1', 'port1',
			'2026-07-01 10:00Z', 'GTIN', '2026-07-01 09:00Z', '2026-07-01T11:00:00+02:00', 'NLRTM', 'RWG', '9811000', '042W',
			'laden', '{1,2}', NULL, true, 'Müller', 'READABLE', '{shared:8}');
		INSERT INTO holds VALUES ('shared:9', 'CSQU3054383', 'customs1', 'all', 'scan', 'READABLE', 'port1');
		INSERT INTO records VALUES ('booking', '', '{"a":1}', '{"a":1}', 3, 'carrier1:3', '2026-07-01 08:00Z');
		UPDATE cursors SET checksum = CASE stream WHEN 'custody' THEN 60876652766423440 ELSE 814068129609320562 END`)
	require.Equal(t, []string{"true", "true"}, tables.queryRows(tables.sink.FormatChecksumQuery()))
	require.Equal(t, []string{"3", "2"}, tables.queryRows("SELECT schema_version::text FROM cursors ORDER BY stream"))
}
