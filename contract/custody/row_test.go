package custody

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"
)

func TestPageHasherAgreesWithTheLeafOfEachPage(t *testing.T) {
	var pages [][]byte
	var expected []tlog.Hash
	for index := range 100 {
		rows := make([]byte, min(1+index, 64)*TableRowBytes)
		_, _ = rand.Read(rows)
		pages, expected = append(pages, rows), append(expected, HashPage(rows))
	}
	require.Equal(t, expected, new(PageHasher).AppendPageHashes(nil, pages))
}

func BenchmarkPageHasher(b *testing.B) {
	for _, pageCount := range []int{1, 16} {
		b.Run(fmt.Sprint(pageCount), func(b *testing.B) {
			var hasher PageHasher
			var hashes []tlog.Hash
			pages := slices.Repeat([][]byte{make([]byte, 64*TableRowBytes)}, pageCount)
			for b.Loop() {
				hashes = hasher.AppendPageHashes(hashes[:0], pages)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*pageCount), "ns/page")
		})
	}
}
