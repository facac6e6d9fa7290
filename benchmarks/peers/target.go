package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/bench/ledgerbench"
)

const startTimeout = 2 * time.Minute

// runPeers offers l to new etcd clusters and a new SmartBFT network.
func (o *options) runPeers(ctx context.Context, l load) (report *bench.Report, err error) {
	config, t := o.workload, &target{attemptsByID: map[string]*attempts{}}
	config.Seed = l.seed
	for company := range o.companyCount {
		config.Companies = append(config.Companies, fmt.Sprint("company", company+1))
	}
	runner, err := bench.NewRunner(config, t)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "peers-")
	if err != nil {
		return nil, err
	}
	nodes := &processGroup{directory: directory}
	// The end of ctx closes the clients, which fails the operations in flight.
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		err = errors.Join(err, nodes.findExit())
		cancel()
		nodes.kill()
		err = errors.Join(err, os.RemoveAll(directory))
	}()
	if err := t.start(ctx, o, o.tuning.deriveIntervals(l.rate), nodes); err != nil {
		return nil, err
	}
	runner.OwnsProcess = true
	runner.GetNodeUsage = func() (bench.Usage, error) { return ledgerbench.ReadUsage(nodes.listPIDs()) }
	if _, err := runner.Load(ctx); err != nil {
		return nil, err
	}
	return runner.Run(ctx, l.rate, l.duration)
}

// target sends puts to the company's etcd cluster, and custody operations to its SmartBFT node.
type target struct {
	// The batchers are indexed by company.
	puts, recordReads, custodyWrites, custodyReads []*batcher

	mutex sync.Mutex
	// attemptsByID deduplicates retries in the client's memory, which costs the peers' nodes nothing.
	attemptsByID map[string]*attempts
}

// attempts holds the result of a write with a request id, or the retries that wait for it.
type attempts struct {
	result  *bench.Result
	retries []*bench.Operation
}

func (t *target) start(ctx context.Context, o *options, tuning tuning, nodes *processGroup) error {
	addresses, err := findFreeAddresses(2 * o.companyCount * (o.nodeCount + 1))
	if err != nil {
		return err
	}
	smartBFTConfigs := planSmartBFTNetwork(addresses[:2*o.companyCount])
	var configs []nodeConfig
	for _, config := range smartBFTConfigs {
		configs = append(configs, nodeConfig{Name: fmt.Sprint("smartbft", config.ID), Tuning: tuning, SmartBFT: config})
	}
	etcdClusters := make([][]*etcdConfig, o.companyCount)
	for company := range etcdClusters {
		etcdClusters[company] = planEtcdCluster(company, addresses[2*(o.companyCount+company*o.nodeCount):][:2*o.nodeCount])
		for _, config := range etcdClusters[company] {
			configs = append(configs, nodeConfig{Name: config.Name, Tuning: tuning, Etcd: config})
		}
	}
	if err := nodes.start(ctx, configs); err != nil {
		return err
	}
	for company := range o.companyCount {
		records, err := connectEtcd(ctx, etcdClusters[company])
		if err != nil {
			return err
		}
		custody, err := connectSmartBFT(ctx, smartBFTConfigs[company].ClientAddress)
		if err != nil {
			return err
		}
		t.puts = append(t.puts, startBatcher(ctx, tuning.Etcd, records.putRecords, t.finishOperation))
		t.recordReads = append(t.recordReads, startBatcher(ctx, tuning.Etcd, records.readRecords, t.finishOperation))
		t.custodyWrites = append(t.custodyWrites, startBatcher(ctx, tuning.SmartBFT, custody.write, t.finishOperation))
		t.custodyReads = append(t.custodyReads, startBatcher(ctx, tuning.SmartBFT, custody.read, t.finishOperation))
	}
	return nil
}

// Send implements bench.Target.
func (t *target) Send(operation *bench.Operation) {
	operation.Value = slices.Clone(operation.Value) // The batcher keeps it.
	switch {
	case operation.ID != "" && t.handleRetry(operation):
	case operation.Kind == bench.KindPut:
		t.puts[operation.Company].add(operation)
	case operation.Kind == bench.KindReadRecord:
		t.recordReads[operation.Company].add(operation)
	case operation.Kind == bench.KindReadContainer:
		t.custodyReads[operation.Company].add(operation)
	default:
		t.custodyWrites[operation.Company].add(operation)
	}
}

// handleRetry reports whether operation's id was sent before. If so, operation gets the first attempt's result.
func (t *target) handleRetry(operation *bench.Operation) bool {
	t.mutex.Lock()
	earlier, isRetry := t.attemptsByID[operation.ID]
	var result *bench.Result
	if !isRetry {
		t.attemptsByID[operation.ID] = &attempts{}
	} else if result = earlier.result; result == nil {
		earlier.retries = append(earlier.retries, operation)
	}
	t.mutex.Unlock()
	if result != nil {
		operation.Finish(*result)
	}
	return isRetry
}

func (t *target) finishOperation(operation *bench.Operation, result bench.Result) {
	var retries []*bench.Operation
	if operation.ID != "" {
		t.mutex.Lock()
		write := t.attemptsByID[operation.ID]
		retries, write.retries, write.result = write.retries, nil, new(result)
		t.mutex.Unlock()
	}
	operation.Finish(result)
	for _, retry := range retries {
		retry.Finish(result)
	}
}
