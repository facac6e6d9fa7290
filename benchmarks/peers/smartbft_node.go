package main

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"net"
	"net/rpc"
	"os"
	"sync"
	"time"

	"github.com/hyperledger/SmartBFT/pkg/consensus"
	"github.com/hyperledger/SmartBFT/pkg/types"
	"github.com/hyperledger/SmartBFT/pkg/wal"
	"github.com/hyperledger/SmartBFT/smartbftprotos"
	"go.uber.org/zap"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/testing/bench"
)

const (
	maxSmartBFTRequestBytes = 1 << 20
	maxBlockBytes           = 16 << 20
	// smartBFTFailureTimeout is long enough that an overload causes no view change.
	smartBFTFailureTimeout = 10 * time.Minute
)

// smartBFTConfig describes one company's SmartBFT node. Node ids count from 1, and the lists are indexed by id - 1.
type smartBFTConfig struct {
	ID            uint64
	ClientAddress string
	PeerAddresses []string
	PrivateKey    ed25519.PrivateKey
	PublicKeys    []ed25519.PublicKey
}

// planSmartBFTNetwork returns nodes with new keys. They take two addresses each.
func planSmartBFTNetwork(addresses []string) (configs []*smartBFTConfig) {
	nodeCount := len(addresses) / 2
	publicKeys := make([]ed25519.PublicKey, nodeCount)
	for index := range nodeCount {
		config := &smartBFTConfig{
			ID: uint64(index + 1), ClientAddress: addresses[nodeCount+index], PeerAddresses: addresses[:nodeCount],
			PublicKeys: publicKeys,
		}
		publicKeys[index], config.PrivateKey, _ = ed25519.GenerateKey(nil) // The default random source cannot fail.
		configs = append(configs, config)
	}
	return configs
}

// smartBFTNode is the application that SmartBFT drives. It serves a healthy network only: it neither restarts nor
// fetches blocks.
type smartBFTNode struct {
	signer
	consensus *consensus.Consensus
	network   *network
	blockFile *os.File

	mutex sync.Mutex
	// delivered is signalled after each block.
	delivered       sync.Cond
	blockCount      uint64
	state           custodyState
	requestCount    uint64
	resultsByNumber map[uint64]chan []bench.Result
}

// startSmartBFT returns when the node is connected to all others and serves clients.
func startSmartBFT(config *smartBFTConfig, tuning tuning) error {
	n := &smartBFTNode{
		signer: signer{id: config.ID, privateKey: config.PrivateKey, publicKeys: config.PublicKeys},
		state:  custodyState{containers: map[containerNumber]container{}}, resultsByNumber: map[uint64]chan []bench.Result{},
	}
	n.delivered.L = &n.mutex
	logger, err := zap.NewProduction(zap.IncreaseLevel(zap.WarnLevel))
	if err != nil {
		return err
	}
	writeAheadLog, err := wal.Create(logger.Sugar(), "wal", nil)
	if err != nil {
		return err
	}
	if n.blockFile, err = os.Create("blocks"); err != nil {
		return err
	}
	if n.network, err = connectNetwork(config.ID, config.PeerAddresses); err != nil {
		return err
	}
	n.consensus = &consensus.Consensus{
		Config: buildSmartBFTConfiguration(config, tuning), Logger: logger.Sugar(), WAL: writeAheadLog, Comm: n.network,
		Application: n, Assembler: n, Synchronizer: n, MembershipNotifier: n, Signer: &n.signer, Verifier: &n.signer,
		RequestInspector: &n.signer,
		Metadata:         &smartbftprotos.ViewMetadata{}, Scheduler: time.Tick(time.Second),
		ViewChangerTicker: time.Tick(time.Second),
	}
	if err := n.consensus.Start(); err != nil {
		return err
	}
	go n.network.receiveMessages(n.handleMessage, n.consensus.HandleRequest)
	server := rpc.NewServer()
	if err := server.RegisterName("Custody", custodyService{n}); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.ClientAddress)
	if err == nil {
		go server.Accept(listener)
	}
	return err
}

func buildSmartBFTConfiguration(node *smartBFTConfig, tuning tuning) types.Configuration {
	config := types.DefaultConfig
	config.SelfID = node.ID
	// A block is proposed early only if it holds every request that can be in flight. The pool never fills.
	config.RequestBatchMaxCount = uint64(len(node.PublicKeys) * tuning.SmartBFT.MaxInFlightCount)
	config.RequestPoolSize, config.IncomingMessageBufferSize = 4*config.RequestBatchMaxCount, 1000
	config.RequestBatchMaxInterval, config.RequestBatchMaxBytes, config.RequestMaxBytes = tuning.BlockInterval,
		maxBlockBytes, maxSmartBFTRequestBytes
	// Rotation would add the previous block's signatures to each proposal, and strand requests at the old leader.
	config.LeaderRotation, config.DecisionsPerLeader = false, 0
	config.RequestForwardTimeout, config.RequestComplainTimeout = smartBFTFailureTimeout, smartBFTFailureTimeout
	config.RequestAutoRemoveTimeout, config.LeaderHeartbeatTimeout = smartBFTFailureTimeout, smartBFTFailureTimeout
	config.NumOfTicksBehindBeforeSyncing = uint64(smartBFTFailureTimeout / time.Second)
	return config
}

// submitOperations signs a request and sends it straight to the leader; SmartBFT would forward it only after a timeout.
func (n *smartBFTNode) submitOperations(operations []byte) <-chan []bench.Result {
	results := make(chan []bench.Result, 1)
	n.mutex.Lock()
	n.requestCount++
	number := n.requestCount
	n.resultsByNumber[number] = results
	n.mutex.Unlock()
	request := n.signRequest(number, operations)
	if leaderID := n.consensus.GetLeaderID(); leaderID == n.id {
		exitOnError(n.consensus.SubmitRequest(request))
	} else {
		n.network.SendTransaction(leaderID, request)
	}
	return results
}

// handleMessage delays a message until SmartBFT can use it. SmartBFT drops messages that are more than one block
// ahead of its current one, and would then need a block transfer, with a pause of a second.
func (n *smartBFTNode) handleMessage(sender uint64, message *smartbftprotos.Message) {
	sequence := max(message.GetPrePrepare().GetSeq(), message.GetPrepare().GetSeq(), message.GetCommit().GetSeq())
	n.mutex.Lock()
	for sequence > n.blockCount+2 {
		n.delivered.Wait()
	}
	n.mutex.Unlock()
	n.consensus.HandleMessage(sender, message)
}

// AssembleProposal implements api.Assembler.
func (n *smartBFTNode) AssembleProposal(metadata []byte, requests [][]byte) types.Proposal {
	return types.Proposal{Metadata: metadata, Payload: codec.AppendList(nil, requests, codec.AppendBytes)}
}

// Deliver implements api.Application, which requires the block to be durable on return.
func (n *smartBFTNode) Deliver(proposal types.Proposal, signatures []types.Signature) types.Reconfig {
	block := codec.AppendBytes(codec.AppendBytes(nil, proposal.Metadata), proposal.Payload)
	block = codec.AppendList(block, signatures, func(buffer []byte, signature types.Signature) []byte {
		return codec.AppendBytes(codec.AppendBytes(binary.AppendUvarint(buffer, signature.ID), signature.Msg),
			signature.Value)
	})
	_, err := n.blockFile.Write(block)
	exitOnError(errors.Join(err, n.blockFile.Sync()))
	requests, err := decodeProposal(proposal)
	exitOnError(err)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, request := range requests {
		writes, err := decodeCustodyOperations(request.operations)
		exitOnError(err)
		results := make([]bench.Result, len(writes))
		for index, write := range writes {
			results[index] = n.state.applyWrite(int(request.sender-1), write)
		}
		if request.sender == n.id {
			n.resultsByNumber[request.number] <- results
			delete(n.resultsByNumber, request.number)
		}
	}
	n.blockCount++
	n.delivered.Broadcast()
	return types.Reconfig{}
}

// Sync implements api.Synchronizer. Because of handleMessage, a healthy network never calls it.
func (n *smartBFTNode) Sync() types.SyncResponse {
	exitOnError(errors.New("SmartBFT requested a block transfer, which this benchmark does not support"))
	return types.SyncResponse{}
}

// MembershipChange implements api.MembershipNotifier.
func (n *smartBFTNode) MembershipChange() bool { return false }
