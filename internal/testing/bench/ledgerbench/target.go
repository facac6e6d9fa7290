package ledgerbench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxConcurrentDialCount bounds the TLS handshakes in progress.
	maxConcurrentDialCount = 64
	scanPageSize           = 5000
)

var eventTypes = [4]string{"GTIN", "GTOT", "LOAD", "DISC"}

// putTransactions holds unconditional puts for reuse, as the SDK copies what it is given.
var putTransactions = sync.Pool{New: func() any { return client.Put("", nil) }}

// target sends the workload through the public SDK.
type target struct {
	names       []string
	indexByName map[string]int
	// clients is indexed by company. With isUnbatched, each write is a request of
	// its own on a random client.
	clients      [][]*client.Client
	isUnbatched  bool
	newRequestID func() string
	generations  generationTable
	eventTime    atomic.Pointer[formattedTime]
}

type formattedTime struct {
	unixMilli int64
	text      string
}

// connect opens one client for each profile, or connectionCount in all.
func connect(
	ctx context.Context, profiles []*client.Profile, connectionCount int, options client.Options,
) (*target, error) {
	t := &target{indexByName: map[string]int{}, clients: make([][]*client.Client, len(profiles))}
	for company, profile := range profiles {
		if _, isRepeated := t.indexByName[profile.Company]; isRepeated || profile.Company == "" {
			return nil, fmt.Errorf("profile %d has the company %q, expected a distinct name", company+1, profile.Company)
		}
		t.names, t.indexByName[profile.Company] = append(t.names, profile.Company), company
	}
	for index := range max(connectionCount, len(profiles)) {
		opened, err := client.New(profiles[index%len(profiles)], options)
		if err != nil {
			t.close()
			return nil, fmt.Errorf("%s: %w", t.names[index%len(profiles)], err)
		}
		t.clients[index%len(profiles)] = append(t.clients[index%len(profiles)], opened)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDialCount)
	for company, clients := range t.clients {
		for _, opened := range clients {
			group.Go(func() error {
				_, err := opened.ListEntries(ctx, &nerovav1.ListEntriesRequest{View: nerovav1.View_PRIVATE, PageSize: 1})
				if err != nil {
					return fmt.Errorf("connect to %s: %w", t.names[company], err)
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *target) close() {
	for _, clients := range t.clients {
		for _, opened := range clients {
			_ = opened.Close() // Close has no failure to report.
		}
	}
}

// Send implements bench.Target.
func (t *target) Send(operation *bench.Operation) {
	clients := t.clients[operation.Company]
	sender := clients[rand.IntN(len(clients))]
	var err error
	switch operation.Kind {
	case bench.KindReadContainer:
		err = t.readContainer(sender, operation)
	case bench.KindReadRecord:
		err = sender.GetRecordAsync(&nerovav1.GetRecordRequest{Key: operation.Key, Linearizable: t.isUnbatched},
			func(record *nerovav1.Record, err error) {
				operation.Finish(overrideWithError(bench.Result{
					Status: bench.StatusOK, Version: record.GetVersion(), Value: record.GetValue(),
				}, err))
			})
	default:
		err = t.write(sender, operation)
	}
	if err != nil {
		operation.Finish(overrideWithError(bench.Result{}, err))
	}
}

func (t *target) readContainer(sender *client.Client, read *bench.Operation) error {
	request := &nerovav1.GetContainerRequest{Container: read.Key}
	// One client must reflect what it has observed by itself, which the model then checks.
	if read.IsUnobserved || t.isUnbatched {
		request.MinimumPosition = t.generations.getPosition("", read.MinimumIndex).String()
	}
	return sender.GetContainerAsync(request, func(container *nerovav1.Container, err error) {
		read.Finish(overrideWithError(bench.Result{
			Status: bench.StatusOK, Version: container.GetVersion(), Holder: t.findCompany(container.GetHolder()),
		}, err))
	})
}

func (t *target) write(sender *client.Client, write *bench.Operation) error {
	var transaction *nerovav1.Transaction
	if write.Kind == bench.KindPut && !write.IsConditional() {
		transaction, _ = putTransactions.Get().(*nerovav1.Transaction)
		defer putTransactions.Put(transaction)
		transaction.GetPut().Key, transaction.GetPut().Value = write.Key, write.Value
	} else {
		transaction = t.buildTransaction(&write.Request)
	}
	requestID := write.ID
	if requestID == "" && (!t.isUnbatched || write.Kind == bench.KindRegister) {
		return sender.TryEnqueue(transaction, func(result client.Result, err error) {
			write.Finish(overrideWithError(t.convertResult(result.Result), err))
		})
	}
	if requestID == "" {
		requestID = t.newRequestID()
	}
	return sender.SubmitAsync(requestID, []*nerovav1.Transaction{transaction},
		func(response *nerovav1.SubmitResponse, err error) {
			var result *nerovav1.Result
			if err == nil {
				result = response.Results[0]
			}
			write.Finish(overrideWithError(t.convertResult(result), err))
		})
}

// buildTransaction converts any write but an unconditional put.
func (t *target) buildTransaction(request *bench.Request) *nerovav1.Transaction {
	if request.Kind == bench.KindRegister {
		return client.Register(&client.Custody{Container: request.Key})
	}
	if request.Kind == bench.KindHandoff {
		var expectedVersion *uint64
		if request.ExpectedVersion != 0 {
			expectedVersion = new(request.ExpectedVersion)
		}
		return client.Handoff(&client.Custody{
			Container: request.Key, To: t.names[request.Receiver], ExpectedVersion: expectedVersion,
			EventType: eventTypes[request.Seal%4], EventTime: t.formatEventTime(request.Time),
			Location: bench.Locations[request.Seal/4%16],
			Load:     "laden", Seals: []string{strconv.FormatUint(uint64(request.Seal), 10)},
		})
	}
	return client.PutIfVersion(request.Key, request.Value, request.ExpectedVersion)
}

// formatEventTime returns unixMilli in RFC 3339. It caches the last result.
func (t *target) formatEventTime(unixMilli int64) string {
	cached := t.eventTime.Load()
	if cached == nil || cached.unixMilli != unixMilli {
		cached = &formattedTime{unixMilli, time.UnixMilli(unixMilli).UTC().Format(time.RFC3339Nano)}
		t.eventTime.Store(cached)
	}
	return cached.text
}

func (t *target) findCompany(name string) int {
	if index, found := t.indexByName[name]; found {
		return index
	}
	return bench.NoCompany
}

func (t *target) convertResult(result *nerovav1.Result) bench.Result {
	// A malformed position gives index 0, which the model reports.
	position := result.GetPosition()
	index, _ := strconv.ParseUint(position[strings.LastIndexByte(position, ':')+1:], 10, 64)
	if strings.HasPrefix(position, "shared.") {
		parsed, _ := ledger.ParsePosition(position)
		t.generations.observePosition(parsed)
	}
	switch result.GetStatus() {
	case nerovav1.Status_COMMITTED:
		return bench.Result{
			Status: bench.StatusOK, Index: index, Version: result.Version, Holder: t.findCompany(result.Holder),
		}
	case nerovav1.Status_REJECTED:
		return bench.Result{Status: bench.StatusRejected, Index: index, Reason: result.Reason}
	default:
		return bench.Result{Status: bench.StatusUnknown, Reason: "the result has no final status"}
	}
}

// overrideWithError returns result if err is nil, and the Result that err stands for otherwise.
func overrideWithError(result bench.Result, err error) bench.Result {
	switch {
	case err == nil:
		return result
	case errors.Is(err, client.ErrPending):
		return bench.Result{Status: bench.StatusUnknown, Reason: err.Error()}
	case errors.Is(err, client.ErrNotFound):
		return bench.Result{Status: bench.StatusRejected, Reason: err.Error()}
	}
	return bench.Result{Status: bench.StatusRefused, Reason: err.Error()}
}

// ScanChain implements bench.Scanner.
func (t *target) ScanChain(
	ctx context.Context, company int, isShared bool, afterIndex, minimumIndex uint64,
	visit func(*bench.Request, bench.Result),
) error {
	owner, view := t.names[company], nerovav1.View_PRIVATE
	if isShared {
		owner, view = "", nerovav1.View_SHARED
	}
	// No generation starts with a transaction.
	after, minimum := t.generations.getPosition(owner, afterIndex+1), t.generations.getPosition(owner, minimumIndex)
	after.Index = afterIndex
	request := &nerovav1.ListEntriesRequest{
		View: view, After: after.String(), MinimumPosition: minimum.String(), TransactionsOnly: true, PageSize: scanPageSize,
	}
	for {
		page, err := t.clients[company][0].ListEntries(ctx, request)
		if err != nil {
			return err
		}
		var write bench.Request
		for _, entry := range page.Entries {
			if put := entry.GetTransaction().GetPut(); put != nil {
				write = bench.Request{
					Kind: bench.KindPut, Company: company, Key: put.Key, Value: put.Value, ExpectedVersion: put.GetExpectedVersion(),
				}
				write.ExpectsAbsent = put.ExpectedVersion != nil && write.ExpectedVersion == 0
			} else if handoff := entry.GetTransaction().GetHandoff(); handoff != nil {
				// Another client's handoff need not have a numeric seal or an event time.
				seal, _ := strconv.ParseUint(strings.Join(handoff.Seals, ""), 10, 32)
				eventTime, _ := time.Parse(time.RFC3339, handoff.EventTime)
				// A third company, such as the prefix's owner, gets the key by a disclosure after the commit.
				awaitsDisclosure := entry.DetailsAccess == nerovav1.DetailsAccess_UNAVAILABLE &&
					t.names[company] != entry.Origin && t.names[company] != handoff.To
				write = bench.Request{
					Kind: bench.KindHandoff, Company: t.findCompany(entry.Origin), Key: handoff.Container,
					ExpectedVersion: handoff.GetExpectedVersion(), Receiver: t.findCompany(handoff.To), Seal: uint32(seal),
					IsSealConfidential: entry.DetailsAccess == nerovav1.DetailsAccess_CONFIDENTIAL || awaitsDisclosure,
					Time:               eventTime.UnixMilli(),
				}
			} else {
				continue
			}
			visit(&write, t.convertResult(entry.Result))
		}
		// Other clients may keep the chain growing faster than it is read.
		cursor, _ := ledger.ParsePosition(page.Cursor)
		if page.AtEnd || cursor.Index > minimumIndex+scanPageSize {
			return nil
		}
		request.After = page.Cursor
	}
}
