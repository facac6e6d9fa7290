package containerindex

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

func drawItem[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

// drawValues returns values that are rare enough for scans to skip chunks.
func drawValues(random *rand.Rand, index uint64) rowValues {
	holder := drawItem(random, "port1", "port2", "port2", fmt.Sprint("depot", random.IntN(500)))
	summary := custody.Summary{
		Holder: holder, Giver: "carrier1", HeldSince: 1 + random.Int64N(5000), MoveIndex: index,
		EventTime: custody.EventTime{UnixMilli: random.Int64(), OffsetMinutes: -90}, Access: custody.AccessConfidential,
		LatestSecond: random.Uint32(), IsDated: index%2 == 0,
	}
	summary.EventType = drawItem(random, "", "LOAD", "GTOT")
	switch choice := random.IntN(100); {
	case choice == 0:
		return rowValues{}
	case choice == 1:
		summary = custody.Summary{Access: custody.AccessUndecryptable}
	case choice < 60:
		summary.Access, summary.Load, summary.Location = custody.AccessDecrypted, custody.LoadEmpty, "NLRTM"
		summary.Facility, summary.Vessel = drawItem(random, "", "t1"), drawItem(random, "IMO 9811000", "9811000", "Ever")
		summary.Voyage = fmt.Sprint(random.IntN(1500), "w")
		summary.OutsideParty = drawItem(random, custody.OutsideParty{},
			custody.OutsideParty{IsPresent: true, Name: "Acme", Access: custody.AccessDecrypted})
	}
	if summary.GetLocationState() == custody.LocationInYard {
		summary.InYardSince = summary.HeldSince + drawItem(random, 0, random.Int64N(5000))
	}
	return newRowValues(holder, drawItem(random, "carrier1", "carrier2"), &summary)
}

func drawFilter(random *rand.Rand) *matcher {
	filter := &Filter{
		Owner: drawItem(random, "", "", "carrier1", "nobody"), State: drawItem(random, 0, 0, custody.LocationOnVessel),
		Facility: drawItem(random, "", "", "", " T1"), Vessel: drawItem(random, "", "", "", "imo9811000"),
		Voyage: drawItem(random, "", fmt.Sprint(random.IntN(1500), "W")), HeldBefore: drawItem[int64](random, 0, 0, 4, 900),
	}
	filter.InYardBefore = drawItem[int64](random, 0, 0, 0, 9, 2000)
	filter.Holder = drawItem(random, "", "", "port1", fmt.Sprint("depot", random.IntN(500)))
	if random.IntN(3) == 0 { // Labels alone let a scan skip the blocks of a spilled chunk.
		filter = &Filter{Facility: filter.Facility, Voyage: fmt.Sprint(random.IntN(1500), "W")}
	}
	return newMatcher(filter)
}

// tableFixture is a build, with a copy of its rows at some of its sizes.
type tableFixture struct {
	*build
	snapshots map[uint64]map[string]rowValues
}

const fixtureSize = 24_000

// runWithMemoryLimits runs test with all rows resident, and with room for about a tenth of them.
func runWithMemoryLimits(t *testing.T, test func(t *testing.T, memoryBytes int64)) {
	t.Run("resident", func(t *testing.T) { test(t, 1<<30) })
	t.Run("spilled", func(t *testing.T) { test(t, smallMemoryBytes) })
}

const smallMemoryBytes = 1 << 20

func newTestBuild(t *testing.T, memoryBytes int64) *build {
	created := newBuild(&Options{Directory: t.TempDir(), MemoryBytes: memoryBytes})
	t.Cleanup(created.close)
	return created
}

func newTableFixture(t *testing.T, random *rand.Rand, undoCapacity uint32, memoryBytes int64) tableFixture {
	fixture, rows := tableFixture{newTestBuild(t, memoryBytes), map[uint64]map[string]rowValues{}}, map[string]rowValues{}
	fixture.undoCapacity = undoCapacity
	for index := range uint64(fixtureSize) {
		number := fmt.Sprint(drawItem(random, "0", "TSTU", "ZZZZZZZZZZZZZZZZZZZZ"), random.IntN(2000))
		if index < 1500 {
			number = fmt.Sprintf("B%06d", index)
		}
		values := drawValues(random, index)
		fixture.addVersion(fixture.findRow(encodeKey(number)), index, &values, true)
		if rows[number] = values; (index+1)%(fixtureSize/4) == 0 {
			fixture.snapshots[index+1] = maps.Clone(rows)
		}
	}
	require.Equal(t, memoryBytes == smallMemoryBytes, fixture.spill.slotCount > 0)
	return fixture
}

// checkScans compares random scans of scanned at size with rows, and returns the numbers that were unresolved.
func checkScans(
	t *testing.T, random *rand.Rand, scanned *table, size uint64, rows map[string]rowValues,
) (isUnresolved map[string]bool) {
	numbers, isUnresolved := slices.Sorted(maps.Keys(rows)), map[string]bool{}
	for range 40 {
		filter := drawFilter(random)
		type listed struct {
			number          string
			unreadableCount int
		}
		// The last element of a list counts the unreadable rows after the last selected one.
		appendRow := func(list []listed, number string) []listed {
			row := rows[number]
			if row.holder == "" || !matchesCompany(filter.Holder, row.holder) || !matchesCompany(filter.Owner, row.owner) {
				return list
			}
			switch filter.matchSummary(&row.summary) {
			case verdictUnreadable:
				list[len(list)-1].unreadableCount++
			case verdictSelected:
				list[len(list)-1].number = number
				return append(list, listed{})
			case verdictExcluded:
			}
			return list
		}
		expected, actual := []listed{{}}, []listed{{}}
		for _, number := range numbers {
			expected = appendRow(expected, number)
		}
		for after, hasMore := "", true; hasMore; {
			candidates, unreadableCount := scanned.scanRows(make([]candidate, 0, 1+random.IntN(300)), filter, size, after)
			for _, next := range candidates {
				after = next.key.decodeNumber()
				actual[len(actual)-1].unreadableCount += next.unreadableCount
				length := len(actual)
				if actual = appendRow(actual, after); next.flags&flagUnresolved != 0 {
					isUnresolved[after] = true
				} else if rows[after] != next.rowValues || len(actual) == length {
					t.Fatalf("%+v selects %s as %+v; its values are %+v", filter.Filter, after, next.rowValues, rows[after])
				}
			}
			actual[len(actual)-1].unreadableCount += unreadableCount
			hasMore = len(candidates) == cap(candidates)
		}
		require.True(t, slices.Equal(expected, actual), "%+v at size %d", filter.Filter, size)
	}
	require.NoError(t, scanned.spill.getError())
	var usage memoryUsage
	for _, counted := range scanned.chunks {
		usage.add(counted, 1)
	}
	require.Equal(t, usage, scanned.usage)
	require.LessOrEqual(t, usage.rowBytes,
		max(scanned.memoryBytes-scanned.estimateFixedBytes(), scanned.memoryBytes/minRowShareDivisor))
	return isUnresolved
}

func TestScansAgreeWithAFilterOfAllRowsAtEarlierSizes(t *testing.T) {
	runWithMemoryLimits(t, testScans)
}

func testScans(t *testing.T, memoryBytes int64) {
	for _, undoCapacity := range []uint32{fixtureSize, fixtureSize / 3} {
		random := rand.New(rand.NewPCG(uint64(undoCapacity), 0))
		fixture := newTableFixture(t, random, undoCapacity, memoryBytes)
		for _, size := range slices.Sorted(maps.Keys(fixture.snapshots)) {
			isUnresolved := checkScans(t, random, fixture.table, size, fixture.snapshots[size])
			require.Equal(t, fixtureSize-size > uint64(undoCapacity), len(isUnresolved) > 0, "size %d", size)
		}
	}
}

func TestInvalidationOfAPrefixCoversOnlyItsRows(t *testing.T) {
	runWithMemoryLimits(t, testInvalidation)
}

func testInvalidation(t *testing.T, memoryBytes int64) {
	random := rand.New(rand.NewPCG(1, 0))
	fixture := newTableFixture(t, random, fixtureSize, memoryBytes)
	fixture.invalidatePrefix("TSTU")
	for _, size := range []uint64{fixtureSize / 2, fixtureSize} {
		isUnresolved := checkScans(t, random, fixture.table, size, fixture.snapshots[size])
		for number := range fixture.snapshots[size] {
			require.Equal(t, strings.HasPrefix(number, "TSTU"), isUnresolved[number], number)
		}
		if size == fixtureSize {
			require.Equal(t, slices.Sorted(maps.Keys(isUnresolved)), fixture.listRowsToResolve("", false, fixtureSize))
		}
	}
}

func TestDictionaryDropsTheMovesOfOverwrittenVersions(t *testing.T) {
	rows := newTestBuild(t, 1<<30)
	rows.undoCapacity = 10
	for index := range uint64(1000) {
		var values rowValues
		values.summary.Voyage = fmt.Sprint(index)
		rows.addVersion(rows.findRow(encodeKey("BOX")), index, &values, true)
	}
	require.Less(t, len(rows.moves), 15)
}

func TestCheckpointKeepsTheRowsAtItsSizeAndDetectsCorruption(t *testing.T) {
	runWithMemoryLimits(t, testCheckpoint)
}

func testCheckpoint(t *testing.T, memoryBytes int64) {
	const size = fixtureSize / 2
	random, file := rand.New(rand.NewPCG(2, 0)), &bytes.Buffer{}
	fixture := newTableFixture(t, random, fixtureSize, memoryBytes)
	fixture.prefixOwners = map[string]string{"TSTU": "carrier1"}
	require.NoError(t, fixture.writeCheckpoint(file, size, ledger.Hash{7}, t.Context().Err))
	loaded, err := loadTestBuild(t, file.Bytes(), memoryBytes)
	require.NoError(t, err)
	require.Equal(t, fixture.prefixOwners, loaded.prefixOwners)
	require.Empty(t, checkScans(t, random, loaded.table, size, fixture.snapshots[size]))
	require.NotEmpty(t, checkScans(t, random, loaded.table, size/2, fixture.snapshots[size/2]))

	for range 10 {
		data, offset := bytes.Clone(file.Bytes()), random.IntN(file.Len())
		_, err := loadTestBuild(t, data[:offset], memoryBytes)
		require.Error(t, err, "truncated at %d", offset)
		data[offset] ^= 0x10
		_, err = loadTestBuild(t, data, memoryBytes)
		require.Error(t, err, "corrupt at %d", offset)
	}
}

func loadTestBuild(t *testing.T, checkpoint []byte, memoryBytes int64) (*build, error) {
	loaded, hasRoot := newTestBuild(t, memoryBytes), func(root ledger.Hash) bool { return root == ledger.Hash{7} }
	return loaded, loaded.readCheckpoint(bytes.NewReader(checkpoint), hasRoot, t.Context().Err)
}

// The moves between two blocks split chunks, overwrite the undo log and reuse the IDs of defined moves.
func TestCheckpointDuringMovesHasNoFalseRow(t *testing.T) {
	random, file := rand.New(rand.NewPCG(3, 0)), &bytes.Buffer{}
	fixture := newTableFixture(t, random, 1500, smallMemoryBytes)
	numbers, index := slices.Sorted(maps.Keys(fixture.snapshots[fixtureSize])), uint64(fixtureSize)
	require.NoError(t, fixture.writeCheckpoint(file, fixtureSize, ledger.Hash{7}, func() error {
		for end := index + 600; index < end; index++ {
			number, values := drawItem(random, numbers...), drawValues(random, index)
			if number[0] != 'Z' && index%4 == 0 {
				number += "X"
			}
			fixture.addVersion(fixture.findRow(encodeKey(number)), index, &values, true)
		}
		return nil
	}))
	loaded, err := loadTestBuild(t, file.Bytes(), smallMemoryBytes)
	require.NoError(t, err)
	isUnresolved := checkScans(t, random, loaded.table, fixtureSize, fixture.snapshots[fixtureSize])
	require.NotEmpty(t, isUnresolved)
	require.Less(t, len(isUnresolved), len(numbers)/2)
}

func TestDamagedOrClosedSpillFileFailsTheTableAndItsCheckpoint(t *testing.T) {
	for message, fail := range map[string]func(*build){
		"wrong checksum": func(failed *build) {
			_, err := failed.spill.file.WriteAt(bytes.Repeat([]byte{1}, failed.spill.slotCount*slotBytes), 0)
			require.NoError(t, err)
		},
		"already closed":  func(failed *build) { require.NoError(t, failed.spill.file.Close()) },
		errClosed.Error(): (*build).close,
	} {
		random := rand.New(rand.NewPCG(4, 0))
		fixture := newTableFixture(t, random, fixtureSize, smallMemoryBytes)
		fail(fixture.build)
		for index := range uint64(3000) {
			values := drawValues(random, index)
			fixture.addVersion(fixture.findRow(encodeKey(fmt.Sprint("TSTU", index))), fixtureSize+index, &values, true)
		}
		fixture.invalidatePrefix("B")
		fixture.scanRows(make([]candidate, 0, fixtureSize), newMatcher(&Filter{}), fixtureSize, "")
		require.ErrorContains(t, fixture.spill.getError(), message)
		require.ErrorContains(t, fixture.writeCheckpoint(io.Discard, fixtureSize, ledger.Hash{}, t.Context().Err), message)
	}
}

func TestSpillFileHasNoName(t *testing.T) {
	fixture := newTableFixture(t, rand.New(rand.NewPCG(5, 0)), fixtureSize, smallMemoryBytes)
	files, err := os.ReadDir(fixture.spill.directory)
	require.NoError(t, err)
	require.Empty(t, files)
}
