package accesslog

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

var discardingLogger = slog.New(slog.DiscardHandler)

func TestNodeLogLimitsRefusalsAndOmitsTheirKeys(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var output bytes.Buffer
		log := New(nil, slog.New(slog.NewJSONHandler(&output, nil)))
		log.AddEntries(slices.Repeat([]Entry{{Resource: "booking", RequestID: "booking", IsRefusal: true}}, 150)...)
		log.AddEntries(Entry{Operation: "GetRecord"}, Entry{Resource: "node2", IsAdministrative: true})
		time.Sleep(2 * flushDelay)
		require.NoError(t, log.Close())
		require.Equal(t, maxRefusalRate+1, strings.Count(output.String(), `"msg":"access"`))
		require.Contains(t, output.String(), `"omitted_count":50`)
		require.Contains(t, output.String(), "node2")
		require.NotContains(t, output.String(), "booking")
	})
}

func TestNodeLogSamplesRecurringEntriesAndFileHasAll(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var output bytes.Buffer
		file, err := os.Create(filepath.Join(t.TempDir(), "access.jsonl"))
		require.NoError(t, err)
		log := New(file, slog.New(slog.NewJSONHandler(&output, nil)))
		for range 4 {
			for _, subject := range []string{"port1", "port2"} {
				for _, outcome := range []string{"OK", "UNAVAILABLE"} {
					log.AddEntries(Entry{Subject: subject, Outcome: outcome, IsAdministrative: true, IsRecurring: true})
				}
			}
			time.Sleep(recurrenceInterval / 2)
		}
		require.NoError(t, log.Close())
		require.Equal(t, 8, strings.Count(output.String(), `"msg":"access"`))
		lines, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		require.Equal(t, 16, bytes.Count(lines, []byte(`"msg":"access"`)))
	})
}

func TestStalledFileBlocksNoCallAndStatesTheDroppedCount(t *testing.T) {
	reader, writer := io.Pipe()
	log := New(writer, discardingLogger)
	log.AddEntries(Entry{})
	_, err := reader.Read(make([]byte, 1)) // The first write now waits for the rest to be read.
	require.NoError(t, err)
	log.AddEntries(slices.Repeat([]Entry{{Resource: strings.Repeat("a", 1<<20)}}, maxQueuedBytes>>20+3)...)
	go log.Close()
	lines, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, 1+maxQueuedBytes>>20, bytes.Count(lines, []byte(`"msg":"access"`)))
	require.True(t, bytes.HasSuffix(lines, []byte(`"dropped_count":3}`+"\n")))
}

func TestRotatedFilesStayWithinTheLimit(t *testing.T) {
	directory := t.TempDir()
	file, err := OpenFile(filepath.Join(directory, "access.jsonl"), 10<<20)
	require.NoError(t, err)
	log := New(file, discardingLogger)
	log.AddEntries(slices.Repeat([]Entry{{Resource: strings.Repeat("a", 1000)}}, 20_000)...)
	require.NoError(t, log.Close())
	var paths []string
	require.Eventually(t, func() bool {
		paths, _ = filepath.Glob(filepath.Join(directory, "*"))
		return len(paths) == fileCount
	}, time.Minute, 10*time.Millisecond)
	for _, path := range paths {
		lines, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, len(lines) <= 1<<20 && bytes.HasSuffix(lines, []byte("}\n")), path)
	}
	_, err = OpenFile(filepath.Join(paths[0], "access.jsonl"), 10<<20)
	require.ErrorContains(t, err, "not a directory")
}

func BenchmarkAddEntries(b *testing.B) {
	file, err := OpenFile(filepath.Join(b.TempDir(), "access.jsonl"), 1<<30)
	require.NoError(b, err)
	log := New(file, discardingLogger)
	entries := slices.Repeat([]Entry{{
		Subject: "gate", RemoteAddress: "192.0.2.1:40000", Operation: "put", Resource: "booking/1234567",
		Outcome: "COMMITTED", RequestID: "0198c0de-0000-7000-8000-000000000000",
	}}, 1000)
	for b.Loop() {
		log.AddEntries(entries...)
		log.flushEntries()
	}
	require.NoError(b, log.Close())
}
