package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func newIncrement(key string) *nerovav1.Transaction {
	increment := &nerovav1.Increment{Key: key, By: 1}
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Increment{Increment: increment}}
}

func startOneNode(t *testing.T) *client.Client {
	return clustertest.NewClient(t, clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0])
}

func TestLargestRequestHasRoomForTheValuesThatItIncrements(t *testing.T) {
	sender := startOneNode(t)
	var puts, transactions []*nerovav1.Transaction
	for index := range 100 {
		puts = append(puts, client.Put(fmt.Sprint(index), []byte("0"+strings.Repeat(" ", 16000))))
		transactions = append(transactions, newIncrement(fmt.Sprint(index)))
	}
	clustertest.Commit(t, sender, puts...)
	for range 16 {
		transactions = slices.Insert(transactions, 0, client.Put("document", make([]byte, 1_000_000)))
	}
	require.Equal(t, []int64{1}, clustertest.Commit(t, sender, transactions...).Numbers)
}

func TestIncrementKeepsTheEncodingOfItsRecord(t *testing.T) {
	sender := startOneNode(t)
	put := client.Put("counter", []byte("123"))
	put.GetPut().ValueEncoding = "text"
	require.EventuallyWithT(t, func(collect *assert.CollectT) { // The company activates its rules after its start.
		clustertest.Commit(t, sender, put)
		clustertest.Commit(t, sender, newIncrement("counter"), newIncrement("counter"))
		record, err := sender.GetRecord(t.Context(), &nerovav1.GetRecordRequest{Key: "counter"})
		require.NoError(collect, err)
		require.Equal(collect, "125 text", string(record.Value)+" "+record.ValueEncoding)
	}, clustertest.Timeout, 20*time.Millisecond)
}
