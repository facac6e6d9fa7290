package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// loadInterval paces each writer, so that several clusters can run on a small machine.
const loadInterval = 10 * time.Millisecond

var lastSerialNumber atomic.Int64

func generateContainerNumber(prefix string) string {
	number := fmt.Sprintf("%s%06d", prefix, lastSerialNumber.Add(1))
	return number + string(custody.ComputeCheckDigit(number))
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	require.Eventually(t, isDone, clustertest.Timeout/2, 50*time.Millisecond, description)
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.Timeout)
	t.Cleanup(cancel)
	return ctx
}

func openClient(t *testing.T, profileFile string) *client.Client {
	t.Helper()
	ledgerClient, err := client.Open(profileFile)
	require.NoError(t, err)
	t.Cleanup(func() { _ = ledgerClient.Close() })
	return ledgerClient
}

// runJSON runs the command line with --json and decodes its output.
func runJSON[T any](t *testing.T, testCluster *cluster.Cluster, arguments ...string) (result T) {
	t.Helper()
	require.NoError(t,
		json.Unmarshal([]byte(clustertest.RunCommand(t, testCluster, append(arguments, "--json")...)), &result))
	return result
}

// load writes a record and registers a container in a loop, and hands the container off if it has a receiver. Any
// request that does not commit fails the test.
type load struct {
	t          *testing.T
	client     *client.Client
	receiver   string
	stop       func()
	roundCount atomic.Int64
	hasFailed  atomic.Bool
	containers []string // owned by the writer until stop returns
	// awaitsUpgrade holds until the first custody write commits. The writer owns it.
	awaitsUpgrade bool
}

func startLoad(t *testing.T, profileFile, receiver string) *load {
	l := startWriter(&load{t: t, client: openClient(t, profileFile), receiver: receiver})
	l.waitForProgress()
	return l
}

// startLoadBeforeUpgrade returns a load whose rounds end at a refused custody write, until the rules are upgraded.
func startLoadBeforeUpgrade(t *testing.T, profileFile, receiver string) *load {
	return startWriter(&load{t: t, client: openClient(t, profileFile), receiver: receiver, awaitsUpgrade: true})
}

func startWriter(l *load) *load {
	done := make(chan struct{})
	var writer sync.WaitGroup
	writer.Go(func() {
		ticker := time.NewTicker(loadInterval)
		defer ticker.Stop()
		for {
			select {
			case <-done:
				return
			case <-ticker.C:
			}
			if err := l.runRound(); err != nil {
				l.t.Errorf("load of %s: %v", l.client.GetCompany(), err)
				l.hasFailed.Store(true)
				return
			}
		}
	})
	l.stop = sync.OnceFunc(func() {
		close(done)
		writer.Wait()
	})
	l.t.Cleanup(l.stop)
	return l
}

func (l *load) runRound() error {
	container := generateContainerNumber("TSTU")
	transactions := []*nerovav1.Transaction{
		client.PutIfVersion("secret-key/"+container, []byte(container), 0),
		client.Register(&client.Custody{Container: container}),
	}
	if l.receiver != "" {
		transactions = append(transactions, client.Handoff(&client.Custody{Container: container, To: l.receiver}))
	}
	// Each of these is rejected if it runs twice.
	for _, transaction := range transactions {
		response, err := l.client.Submit(context.Background(), transaction)
		if err != nil && l.awaitsUpgrade && strings.Contains(err.Error(), upgradeAdvice) {
			return nil
		}
		if err != nil {
			return err
		}
		if response.GetStatus() != nerovav1.Status_COMMITTED {
			return fmt.Errorf("%v: %v", transaction, response)
		}
	}
	l.containers, l.awaitsUpgrade = append(l.containers, container), false
	l.roundCount.Add(1)
	return nil
}

// waitForProgress returns once a whole round has started and finished.
func (l *load) waitForProgress() {
	l.t.Helper()
	expected := l.roundCount.Load() + 2
	waitUntil(l.t, "the load makes progress", func() bool { return l.roundCount.Load() >= expected || l.hasFailed.Load() })
	require.False(l.t, l.hasFailed.Load())
}

// verify stops the load. It checks that each node holds every acknowledged handoff, and that the writer's own nodes
// hold every record too.
func (l *load) verify(nodes ...*cluster.Node) {
	l.t.Helper()
	l.waitForProgress()
	l.stop()
	ctx := newTestContext(l.t)
	last, err := l.client.GetContainer(ctx, &nerovav1.GetContainerRequest{Container: l.containers[len(l.containers)-1]})
	require.NoError(l.t, err)
	for _, node := range nodes {
		profile, err := node.Company.Profile.SelectNode(node.Name)
		require.NoError(l.t, err)
		reader, err := client.New(profile, client.Options{})
		require.NoError(l.t, err)
		for _, container := range l.containers {
			actual, err := reader.GetContainer(ctx,
				&nerovav1.GetContainerRequest{Container: container, MinimumPosition: last.GetPosition()})
			require.NoError(l.t, err, node.Name)
			require.Equal(l.t, last.GetHolder(), actual.GetHolder(), node.Name)
			if node.Company.Name == l.client.GetCompany() {
				record, err := reader.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: "secret-key/" + container})
				require.NoError(l.t, err, node.Name)
				require.Equal(l.t, container, string(record.GetValue()))
			}
		}
		require.NoError(l.t, reader.Close())
	}
}
