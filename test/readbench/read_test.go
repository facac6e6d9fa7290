package readbench

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var (
	profileFile = flag.String("profile", "", "read an existing company's records, instead of those of a new node")
	prefix      = flag.String("prefix", "", "read the records whose keys have this prefix")
	keyFile     = flag.String("key-file", "", "keep the keys in this file, so that a later run need not list them")
	keyCount    = flag.Int("keys", 500_000, "read at most this many records")
)

// fixture is one node, and keys of its records.
type fixture struct {
	sdk        *client.Client
	httpClient *http.Client
	profile    *client.Profile
	keys       []string
	// pageToken continues the list, so that no benchmark finds an earlier one's records in a cache.
	pageToken string
}

func writeRecords(b *testing.B, writer *client.Client) {
	for indexes := range slices.Chunk(rand.Perm(*keyCount), 1000) {
		var puts []*nerovav1.Transaction
		for _, index := range indexes {
			value := fmt.Appendf(nil, `{"booking":%d,"reference":"%x","remark":%q}`,
				index, rand.Uint64(), strings.Repeat(fmt.Sprint(rand.Uint32()), 12))
			puts = append(puts, client.Put(fmt.Sprint(*prefix, index), value))
		}
		clustertest.Commit(b, writer, puts...)
	}
}

func (f *fixture) getHTTP(ctx context.Context, target string, response any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.profile.Nodes[0].HTTPURL+target, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+f.profile.Token)
	answer, err := f.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err == nil && answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", answer.Status, body)
	}
	return errors.Join(err, json.Unmarshal(body, response))
}

type pageFunc func(ctx context.Context, pageSize int, pageToken string) (keys []string, nextToken string, err error)

func (f *fixture) listWithSDK(ctx context.Context, pageSize int, token string) (keys []string, _ string, _ error) {
	request := &nerovav1.ListRecordsRequest{Prefix: *prefix, PageSize: uint32(pageSize), PageToken: token}
	page, err := f.sdk.ListRecords(ctx, request)
	for _, record := range page.GetRecords() {
		keys = append(keys, strings.Clone(record.Key))
	}
	return keys, page.GetNextPageToken(), err
}

func (f *fixture) listWithREST(ctx context.Context, pageSize int, token string) (keys []string, _ string, _ error) {
	var page struct {
		Records   []struct{ Key string }
		NextToken string `json:"next_page_token"`
	}
	query := url.Values{"prefix": {*prefix}, "page_size": {fmt.Sprint(pageSize)}, "page_token": {token}}
	err := f.getHTTP(ctx, "/v1/records?"+query.Encode(), &page)
	for _, record := range page.Records {
		keys = append(keys, record.Key)
	}
	return keys, page.NextToken, err
}

// measureGets reads uniformly random keys on callerCount goroutines. get returns the key of the answer.
func (f *fixture) measureGets(b *testing.B, callerCount int, get func(key string) (string, error)) {
	var callers errgroup.Group
	var startedCount atomic.Int64
	for range callerCount {
		callers.Go(func() error {
			for startedCount.Add(1) <= int64(b.N) {
				expected := f.keys[rand.IntN(len(f.keys))]
				if key, err := get(expected); err != nil || key != expected {
					return errors.Join(fmt.Errorf("key is %q, expected %q", key, expected), err)
				}
			}
			return nil
		})
	}
	require.NoError(b, callers.Wait())
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "records/s")
}

func (f *fixture) measureList(b *testing.B, pageSize int, list pageFunc) {
	recordCount := 0
	for b.Loop() {
		keys, nextToken, err := list(b.Context(), pageSize, f.pageToken)
		require.NoError(b, err)
		recordCount, f.pageToken = recordCount+len(keys), nextToken
	}
	b.ReportMetric(float64(recordCount)/b.Elapsed().Seconds(), "records/s")
}

func (f *fixture) loadKeys(b *testing.B) {
	data, err := os.ReadFile(*keyFile)
	if err == nil {
		f.keys = strings.Split(string(data), "\n")
		return
	}
	for pageToken := ""; len(f.keys) == 0 || pageToken != "" && len(f.keys) < *keyCount; {
		var keys []string
		keys, pageToken, err = f.listWithSDK(b.Context(), nerovav1.MaxPageSize, pageToken)
		require.NoError(b, err)
		f.keys = append(f.keys, keys...)
		require.NotEmpty(b, f.keys)
	}
	if *keyFile != "" {
		require.NoError(b, os.WriteFile(*keyFile, []byte(strings.Join(f.keys, "\n")), 0o600))
	}
}

func BenchmarkRecords(b *testing.B) {
	sandbox, path := clustertest.New(b), *profileFile
	if path == "" {
		company := clustertest.Start(b, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
		writeRecords(b, clustertest.NewClient(b, company))
		path = company.ProfileFile
	}
	profile, err := client.LoadProfile(path)
	require.NoError(b, err)
	profile.Nodes = profile.Nodes[:1]
	company := &cluster.Company{Profile: profile}
	f := &fixture{profile: profile, sdk: clustertest.NewClient(b, company)}
	tlsConfig, err := profile.LoadTLSConfig()
	require.NoError(b, err)
	const httpCallerCount = 64
	f.httpClient = &http.Client{
		Transport: &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: httpCallerCount},
	}
	f.loadKeys(b)

	b.Run("get/sdk", func(b *testing.B) {
		f.measureGets(b, 512, func(key string) (string, error) {
			record, err := f.sdk.GetRecord(b.Context(), &nerovav1.GetRecordRequest{Key: key})
			return record.GetKey(), err
		})
	})
	b.Run("get/rest", func(b *testing.B) {
		f.measureGets(b, httpCallerCount, func(key string) (string, error) {
			var record struct{ Key string }
			err := f.getHTTP(b.Context(), "/v1/records/"+url.PathEscape(key), &record)
			return record.Key, err
		})
	})
	for _, pageSize := range []int{100, nerovav1.MaxPageSize} {
		b.Run(fmt.Sprint("list/sdk/", pageSize), func(b *testing.B) { f.measureList(b, pageSize, f.listWithSDK) })
		b.Run(fmt.Sprint("list/rest/", pageSize), func(b *testing.B) { f.measureList(b, pageSize, f.listWithREST) })
	}
	b.Run("list/cli", func(b *testing.B) {
		limit := min(len(f.keys), 200_000)
		for b.Loop() {
			output := clustertest.RunCommand(b, sandbox, "record", "list", *prefix, "--limit", fmt.Sprint(limit),
				"--page-token", f.pageToken, "--profile", path, "--node", profile.Nodes[0].Name)
			require.Greater(b, strings.Count(output, "\n"), limit)
		}
		b.ReportMetric(float64(b.N*limit)/b.Elapsed().Seconds(), "records/s")
	})
}
