package audit_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/node"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// recordedSource holds a ledger whose chains fit in one page each.
type recordedSource struct {
	summary []byte
	pages   [2][]byte
}

func (s *recordedSource) ReadSummary(context.Context, uint64) ([]byte, error) { return s.summary, nil }

func (s *recordedSource) ReadPage(_ context.Context, id storage.ChainID, start, _ uint64) ([]byte, error) {
	if start > 0 {
		return nil, nil
	}
	return s.pages[id], nil
}

// startNode returns a client and the audit source of a company with one node.
func startNode(t *testing.T) (*client.Client, audit.Source) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	writer, err := client.New(company.Profile, client.Options{RequestTimeout: clustertest.Timeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, writer.Close()) })
	httpClient, err := company.NewHTTPClient()
	require.NoError(t, err)
	live := &audit.HTTPSource{Client: httpClient, URL: company.Nodes[0].HTTPURL}
	require.ErrorContains(t, live.CheckAvailable(t.Context()), http.StatusText(http.StatusUnauthorized))
	live.Token, err = company.Profile.LoadToken()
	require.NoError(t, err)
	return writer, live
}

// recordLedgers returns one node's ledger before and after its first shared writes.
func recordLedgers(t *testing.T) (privateOnly, complete *recordedSource) {
	writer, live := startNode(t)
	_, err := writer.Submit(t.Context(), client.Put("booking", []byte("1")),
		client.PutIfVersion("booking", []byte("2"), 999))
	require.NoError(t, err)
	privateOnly = recordSource(t, live)
	registration := client.Register(&client.Custody{Container: "CSQU3054383"})
	_, err = writer.Submit(t.Context(), registration, registration)
	require.NoError(t, err)
	return privateOnly, recordSource(t, live)
}

func recordSource(t *testing.T, live audit.Source) *recordedSource {
	summary, err := live.ReadSummary(t.Context(), 0)
	require.NoError(t, err)
	recorded := &recordedSource{summary: summary}
	for _, id := range storage.ChainIDs {
		recorded.pages[id], err = live.ReadPage(t.Context(), id, 0, 1000)
		require.NoError(t, err)
	}
	return recorded
}

func newOptions(t testing.TB, source audit.Source, contracts ...contract.Contract) audit.Options {
	registry, err := execution.NewRegistry(contracts...)
	require.NoError(t, err)
	return audit.Options{
		Source:      source,
		Contracts:   registry,
		CheckEngine: node.Extensions{}.CheckGlobalEngine,
		FS:          vfs.NewMem(),
		Directory:   "state",
	}
}

// alteredRecords gives the outcomes of records, but leaves another state.
type alteredRecords struct{ records.Contract }

func (a alteredRecords) Apply(context *contract.Context, payload []byte) ledger.Outcome {
	context.State.Put([]byte("extra"), nil)
	return a.Contract.Apply(context, payload)
}

func requireViolation(t *testing.T, options audit.Options, expected string) {
	t.Helper()
	_, err := audit.Run(t.Context(), options)
	_, isViolation := errors.AsType[*audit.Violation](err)
	require.True(t, isViolation, "error: %v", err)
	require.ErrorContains(t, err, expected)
}

func TestIncrementOfARecentEntryFetchesNoFurtherPage(t *testing.T) {
	writer, live := startNode(t)
	response, err := writer.Submit(t.Context(), client.Put("counter", []byte("1")),
		client.Increment(&nerovav1.Increment{Key: "counter", By: 1}))
	require.NoError(t, err)
	require.Equal(t, nerovav1.Status_COMMITTED, response.Status)
	// A recordedSource has no page that starts at the put.
	report, err := audit.Run(t.Context(), newOptions(t, recordSource(t, live), records.Contract{}, custody.Contract{}))
	require.NoError(t, err)
	require.EqualValues(t, 2, report.TransactionCount)
}

func TestAudit(t *testing.T) {
	privateOnly, source := recordLedgers(t)
	getOptions := func(source *recordedSource) audit.Options {
		return newOptions(t, source, records.Contract{}, custody.Contract{})
	}

	t.Run("an honest ledger passes", func(t *testing.T) {
		report, err := audit.Run(t.Context(), getOptions(source))
		require.NoError(t, err)
		require.EqualValues(t, 4, report.TransactionCount)
		require.EqualValues(t, 1, report.BatchSignatureCount)
		require.EqualValues(t, 1, report.AnchorCount)
		require.Equal(t, report.SharedSize, report.CertifiedSize)
	})
	t.Run("any changed byte fails", func(t *testing.T) {
		for _, source := range []*recordedSource{privateOnly, source} {
			_, err := audit.Run(t.Context(), getOptions(source))
			require.NoError(t, err)
			for part, data := range append([][]byte{source.summary}, source.pages[:]...) {
				for offset := range data {
					data[offset] ^= 2
					_, err := audit.Run(t.Context(), getOptions(source))
					require.Error(t, err, "part %d, offset %d", part, offset)
					data[offset] ^= 2
				}
			}
		}
	})
	t.Run("a request list in the wrong entry fails", func(t *testing.T) {
		var entries []ledger.Entry
		for reader := codec.NewReader(source.pages[storage.SharedChain][1:]); reader.Len() > 0; {
			entry, err := ledger.DecodeEntry(reader.ReadBytes())
			require.NoError(t, err)
			entries = append(entries, entry)
		}
		index := slices.IndexFunc(entries, func(entry ledger.Entry) bool { return entry.RequestListPart != "" })
		entries[index].RequestListPart, entries[index+1].RequestListPart = "", entries[index].RequestListPart
		rewritten := *source
		rewritten.pages[storage.SharedChain] = slices.Clone(source.pages[storage.SharedChain][:1])
		for _, entry := range entries {
			rewritten.pages[storage.SharedChain] = codec.AppendBytes(rewritten.pages[storage.SharedChain],
				ledger.AppendEntry(nil, &entry))
		}
		requireViolation(t, getOptions(&rewritten), "request list in the wrong entry")
	})
	t.Run("each check names its cause", func(t *testing.T) {
		options := getOptions(source)
		options.Genesis = consortiumtest.New("pbft", 4, 1).Config
		requireViolation(t, options, "it founds consortium")
		requireViolation(t, newOptions(t, source, records.Contract{}), "executing its transaction again")
		requireViolation(t, newOptions(t, source, alteredRecords{}, custody.Contract{}), "state differs")

		rewritten := *source
		rewritten.pages[storage.PrivateChain] = bytes.ReplaceAll(source.pages[storage.PrivateChain], []byte("booking"),
			[]byte("cooking"))
		requireViolation(t, newOptions(t, &rewritten, records.Contract{}, custody.Contract{}),
			"does not match its private chain")
	})
}

// recordHolderConditions returns a ledger in which one private update is rejected before a registration, and committed
// after it.
func recordHolderConditions(t *testing.T) *recordedSource {
	writer, live := startNode(t)
	const container = "CSQU3054383"
	for _, key := range []string{"early", "late"} {
		response, err := writer.Submit(t.Context(), &nerovav1.Transaction{Operation: &nerovav1.Transaction_Update{
			Update: &nerovav1.Update{
				Puts:             []*nerovav1.Put{{Key: key, Value: []byte("1")}},
				HolderConditions: []*nerovav1.HolderCondition{{Container: container, Holder: "carrier1"}},
			},
		}})
		require.NoError(t, err)
		require.Equal(t, key == "late", response.Status == nerovav1.Status_COMMITTED)
		_, err = writer.Submit(t.Context(), client.Register(&client.Custody{Container: container}))
		require.NoError(t, err)
	}
	return recordSource(t, live)
}

// delayedCustody lets the private lane run ahead of the shared one.
type delayedCustody struct{ custody.Contract }

func (d delayedCustody) Apply(context *contract.Context, payload []byte) ledger.Outcome {
	time.Sleep(20 * time.Millisecond)
	return d.Contract.Apply(context, payload)
}

func TestLanesKeepTheOrderOfTheCompanyLedger(t *testing.T) {
	source := recordHolderConditions(t)
	getOptions := func(source *recordedSource) audit.Options {
		return newOptions(t, source, records.Contract{GetHolder: custody.GetHolder}, delayedCustody{})
	}
	_, err := audit.Run(t.Context(), getOptions(source))
	require.NoError(t, err)

	rewritten := *source
	rewritten.pages[storage.SharedChain] = bytes.Replace(source.pages[storage.SharedChain], []byte("custody"),
		[]byte("custard"), 1)
	privatePage := source.pages[storage.PrivateChain]
	rewritten.pages[storage.PrivateChain] = privatePage[:bytes.Index(privatePage, []byte("late"))]
	requireViolation(t, getOptions(&rewritten), "of the shared chain")
	rewritten.pages[storage.PrivateChain] = privatePage[:bytes.Index(privatePage, []byte("early"))]
	requireViolation(t, getOptions(&rewritten), "of the private chain")
}

func FuzzAudit(f *testing.F) {
	f.Add([]byte{1}, []byte{1, 0}, []byte{1, 0})
	f.Fuzz(func(t *testing.T, summary, private, shared []byte) {
		options := newOptions(t, &recordedSource{summary, [2][]byte{private, shared}}, records.Contract{},
			custody.Contract{})
		options.Genesis = consortiumtest.New("pbft", 4, 1).Config
		_, err := audit.Run(t.Context(), options)
		require.Error(t, err)
	})
}

// shortPageSource ends each page after 1,000 entries, and changes a value in the page that starts at changedStart.
type shortPageSource struct {
	audit.Source
	changedStart uint64
}

func (s shortPageSource) ReadPage(ctx context.Context, id storage.ChainID, start, end uint64) ([]byte, error) {
	page, err := s.Source.ReadPage(ctx, id, start, min(end, start+1000))
	if start == s.changedStart {
		page = bytes.Replace(page, []byte("laden"), []byte("empty"), 1)
	}
	return page, err
}

func TestAuditChecksEachPageOfSeveralRanges(t *testing.T) {
	writer, live := startNode(t)
	for range 5 {
		clustertest.Commit(t, writer, slices.Repeat([]*nerovav1.Transaction{client.Put("a", []byte(`"laden"`))}, 10_000)...)
	}
	report, err := audit.Run(t.Context(), newOptions(t, shortPageSource{live, 1}, records.Contract{}, custody.Contract{}))
	require.NoError(t, err)
	require.EqualValues(t, 50_000, report.TransactionCount)
	requireViolation(t, newOptions(t, shortPageSource{live, 8192 + 1000}, records.Contract{}, custody.Contract{}),
		"do not match its stored root")
}
