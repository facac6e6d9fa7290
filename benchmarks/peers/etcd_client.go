package main

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/nerova-freight/ledger/internal/testing/bench"
)

// etcdWindowBytes is a gRPC flow-control window that holds every request in flight.
const etcdWindowBytes = 16 << 20

// etcdClient writes one company's records. A record's version is its etcd modification revision.
type etcdClient struct{ kv etcdserverpb.KVClient }

// connectEtcd connects to the cluster's leader, which saves a forwarding hop, until ctx ends.
func connectEtcd(ctx context.Context, nodes []*etcdConfig) (*etcdClient, error) {
	statusContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for index := 0; ; index++ {
		node := nodes[index%len(nodes)]
		connection, err := grpc.NewClient("passthrough:///"+node.ClientAddress,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
			grpc.WithStaticStreamWindowSize(etcdWindowBytes), grpc.WithStaticConnWindowSize(etcdWindowBytes))
		if err != nil {
			return nil, err
		}
		status, err := etcdserverpb.NewMaintenanceClient(connection).Status(statusContext, &etcdserverpb.StatusRequest{},
			grpc.WaitForReady(true))
		if err == nil && status.Leader == status.Header.MemberId {
			context.AfterFunc(ctx, func() { _ = connection.Close() })
			return &etcdClient{etcdserverpb.NewKVClient(connection)}, nil
		}
		if _ = connection.Close(); err != nil {
			return nil, fmt.Errorf("get the status of %s: %w", node.Name, err)
		}
	}
}

// readRecords reads batch from the leader's state, without a round of consensus.
func (c *etcdClient) readRecords(ctx context.Context, batch []*bench.Operation) ([]bench.Result, error) {
	request := &etcdserverpb.TxnRequest{}
	for _, read := range batch {
		request.Success = append(request.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{
			RequestRange: &etcdserverpb.RangeRequest{Key: []byte(read.Key), Serializable: true},
		}})
	}
	response, err := c.kv.Txn(ctx, request)
	if err != nil {
		return nil, err
	}
	results := make([]bench.Result, len(batch))
	for index, read := range response.Responses {
		results[index] = bench.Result{Status: bench.StatusRejected, Reason: "the record does not exist"}
		for _, record := range read.GetResponseRange().Kvs {
			results[index] = bench.Result{Status: bench.StatusOK, Version: uint64(record.ModRevision), Value: record.Value}
		}
	}
	return results, nil
}

// keyPuts holds the puts of one key in one batch, as indexes into the batch.
type keyPuts struct {
	conditionalIndexes []int
	// lastUnconditionalIndex is -1 if every put has a condition.
	lastUnconditionalIndex int
}

// putRecords writes batch in one transaction. etcd refuses a transaction that can put a key twice, so the puts of one
// key are merged: the conditional ones take effect first, and only the last value is stored.
func (c *etcdClient) putRecords(ctx context.Context, batch []*bench.Operation) ([]bench.Result, error) {
	groups := groupByKey(batch)
	request := &etcdserverpb.TxnRequest{Success: make([]*etcdserverpb.RequestOp, 0, len(groups))}
	for _, group := range groups {
		isOverwritten := group.lastUnconditionalIndex >= 0
		request.Success = append(request.Success, buildConditionalPuts(batch, group.conditionalIndexes, isOverwritten)...)
		if isOverwritten {
			request.Success = append(request.Success, buildPut(batch[group.lastUnconditionalIndex]))
		}
	}
	response, err := c.kv.Txn(ctx, request)
	if err != nil {
		return nil, err
	}
	results := make([]bench.Result, len(batch))
	committed := bench.Result{Status: bench.StatusOK, Version: uint64(response.Header.Revision)}
	for index, put := range batch {
		if results[index] = committed; put.IsConditional() {
			results[index] = bench.Result{Status: bench.StatusRejected, Reason: "the record has another version"}
		}
	}
	responses := response.Responses
	for _, group := range groups {
		if len(group.conditionalIndexes) > 0 {
			if position, found := findSucceededBranch(responses[0]); found {
				results[group.conditionalIndexes[position]] = committed
			}
			responses = responses[1:]
		}
		if group.lastUnconditionalIndex >= 0 {
			responses = responses[1:]
		}
	}
	return results, nil
}

func groupByKey(batch []*bench.Operation) []keyPuts {
	groups, groupIndexByKey := make([]keyPuts, 0, len(batch)), make(map[string]int, len(batch))
	for index, put := range batch {
		groupIndex, found := groupIndexByKey[put.Key]
		if !found {
			groupIndex, groupIndexByKey[put.Key] = len(groups), len(groups)
			groups = append(groups, keyPuts{lastUnconditionalIndex: -1})
		}
		if group := &groups[groupIndex]; !put.IsConditional() {
			group.lastUnconditionalIndex = index
		} else {
			group.conditionalIndexes = append(group.conditionalIndexes, index)
		}
	}
	return groups
}

func buildPut(put *bench.Operation) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{
		Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{
			Key: []byte(put.Key), Value: put.Value,
		}},
	}
}

// buildConditionalPuts returns at most one operation: an if-else chain in which the first true condition wins.
func buildConditionalPuts(batch []*bench.Operation, indexes []int, isOverwritten bool) []*etcdserverpb.RequestOp {
	if len(indexes) == 0 {
		return nil
	}
	put := batch[indexes[0]]
	branch := &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{{
			Key: []byte(put.Key), Result: etcdserverpb.Compare_EQUAL, Target: etcdserverpb.Compare_MOD,
			TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: int64(put.ExpectedVersion)},
		}},
		Failure: buildConditionalPuts(batch, indexes[1:], isOverwritten),
	}
	if !isOverwritten {
		branch.Success = []*etcdserverpb.RequestOp{buildPut(put)}
	}
	return []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestTxn{RequestTxn: branch}}}
}

// findSucceededBranch returns the position of the true condition in the response to buildConditionalPuts.
func findSucceededBranch(response *etcdserverpb.ResponseOp) (position int, found bool) {
	for branch := response.GetResponseTxn(); ; position++ {
		if branch.Succeeded || len(branch.Responses) == 0 {
			return position, branch.Succeeded
		}
		branch = branch.Responses[0].GetResponseTxn()
	}
}
