package main

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
)

const (
	// maxEtcdRequestBytes exceeds any batch.
	maxEtcdRequestBytes = 4 * maxBatchValueBytes
	// etcdQuotaBytes exceeds what a run writes, because the history is kept, as in a ledger.
	etcdQuotaBytes = 64 << 30
	// etcdRetainedEntryCount replaces defaults that assume one put in each log entry, and would keep gigabytes of
	// batches in each node's memory and log.
	etcdRetainedEntryCount = 1000
)

// etcdConfig describes one etcd node.
type etcdConfig struct {
	Name, InitialCluster       string
	PeerAddress, ClientAddress string
}

// planEtcdCluster returns the nodes of company's cluster, which take two addresses each.
func planEtcdCluster(company int, addresses []string) (configs []*etcdConfig) {
	var members []string
	for index := range len(addresses) / 2 {
		config := &etcdConfig{
			Name: fmt.Sprintf("etcd%d-%d", company+1, index+1), PeerAddress: addresses[2*index],
			ClientAddress: addresses[2*index+1],
		}
		configs, members = append(configs, config), append(members, config.Name+"=http://"+config.PeerAddress)
	}
	for _, config := range configs {
		config.InitialCluster = strings.Join(members, ",")
	}
	return configs
}

// startEtcd returns when the node has joined its cluster. The log and the backend are synced, as by default.
func startEtcd(node *etcdConfig, tuning tuning) error {
	config := embed.NewConfig()
	config.Name, config.InitialCluster, config.Dir, config.LogLevel = node.Name, node.InitialCluster, "data", "error"
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: node.PeerAddress}}
	config.ListenClientUrls = []url.URL{{Scheme: "http", Host: node.ClientAddress}}
	config.AdvertisePeerUrls, config.AdvertiseClientUrls = config.ListenPeerUrls, config.ListenClientUrls
	config.EnableGRPCGateway = false
	// A nested transaction's operations count together with those of the enclosing ones.
	config.MaxTxnOps, config.MaxRequestBytes, config.QuotaBackendBytes = 3*maxBatchSize, maxEtcdRequestBytes,
		etcdQuotaBytes
	config.SnapshotCount, config.SnapshotCatchUpEntries = etcdRetainedEntryCount, etcdRetainedEntryCount
	config.BackendBatchInterval, config.BackendBatchLimit = tuning.BackendInterval, tuning.BackendLimit
	// A warning formats the whole request.
	config.WarningApplyDuration, config.WarningUnaryRequestDuration = time.Minute, time.Minute
	server, err := embed.StartEtcd(config)
	if err != nil {
		return err
	}
	select {
	case <-server.Server.ReadyNotify():
		return nil
	case err := <-server.Err():
		return fmt.Errorf("etcd stopped while starting: %w", err)
	}
}
