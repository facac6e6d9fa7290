package main

import (
	"context"
	"net"
	"net/rpc"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/bench"
)

type containerNumber [custody.NumberLength]byte

// custodyOperation is a registration, a handoff or a read. It is encoded as the container number followed by the
// other fields as varints, and never outlives a run.
type custodyOperation struct {
	number                        containerNumber
	kind                          bench.Kind
	receiver                      int
	expectedVersion, minimumIndex uint64
}

func appendCustodyOperation(buffer []byte, operation *bench.Operation) []byte {
	buffer = append(buffer, operation.Key...)
	for _, field := range [...]uint64{
		uint64(operation.Kind), uint64(operation.Receiver), operation.ExpectedVersion, operation.MinimumIndex,
		uint64(operation.Seal), uint64(operation.Time),
	} {
		buffer = codec.AppendUint(buffer, field)
	}
	return buffer
}

func decodeCustodyOperations(data []byte) ([]custodyOperation, error) {
	reader := codec.NewReader(data)
	operations := codec.ReadList(reader, maxBatchSize, func(reader *codec.Reader) (operation custodyOperation) {
		reader.ReadInto(operation.number[:])
		operation.kind, operation.receiver = bench.Kind(reader.ReadUint()), int(reader.ReadUint())
		operation.expectedVersion, operation.minimumIndex = reader.ReadUint(), reader.ReadUint()
		_, _ = reader.ReadUint(), reader.ReadUint() // The seal and the time are only stored in the block.
		return operation
	})
	return operations, reader.Finish()
}

// custodyState is the state machine on top of SmartBFT. It is kept in memory only.
type custodyState struct {
	containers map[containerNumber]container
	// entryCount is the index of the latest write, committed or rejected.
	entryCount uint64
}

type container struct {
	version uint64
	holder  int
}

func (s *custodyState) applyWrite(company int, write custodyOperation) bench.Result {
	s.entryCount++
	current, found := s.containers[write.number]
	switch {
	case write.kind == bench.KindRegister && !found:
		current.holder = company
	case write.kind == bench.KindHandoff && found && current.holder == company &&
		(write.expectedVersion == 0 || write.expectedVersion == current.version):
		current.holder = write.receiver
	default:
		return bench.Result{
			Status: bench.StatusRejected, Index: s.entryCount, Reason: "the container has another holder or version",
		}
	}
	current.version++
	s.containers[write.number] = current
	return bench.Result{Status: bench.StatusOK, Index: s.entryCount, Version: current.version, Holder: current.holder}
}

func (s *custodyState) readContainer(number containerNumber) bench.Result {
	if current, found := s.containers[number]; found {
		return bench.Result{Status: bench.StatusOK, Version: current.version, Holder: current.holder}
	}
	return bench.Result{Status: bench.StatusRejected}
}

// custodyClient calls the custodyService of one company's SmartBFT node.
type custodyClient struct{ client *rpc.Client }

// connectSmartBFT connects to a node until ctx ends.
func connectSmartBFT(ctx context.Context, address string) (*custodyClient, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	client := rpc.NewClient(connection)
	context.AfterFunc(ctx, func() { _ = client.Close() })
	return &custodyClient{client}, nil
}

func (c *custodyClient) write(ctx context.Context, batch []*bench.Operation) ([]bench.Result, error) {
	return c.callMethod(ctx, "Custody.Write", batch)
}

func (c *custodyClient) read(ctx context.Context, batch []*bench.Operation) ([]bench.Result, error) {
	return c.callMethod(ctx, "Custody.Read", batch)
}

func (c *custodyClient) callMethod(
	ctx context.Context, method string, batch []*bench.Operation,
) ([]bench.Result, error) {
	results := new([]bench.Result)
	select {
	case call := <-c.client.Go(method, codec.AppendList(nil, batch, appendCustodyOperation), results, nil).Done:
		return *results, call.Error
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// custodyService is the client API of a SmartBFT node.
type custodyService struct{ node *smartBFTNode }

// Write orders the encoded operations, and returns their results once this node has stored and applied their block.
func (s custodyService) Write(operations []byte, results *[]bench.Result) error {
	if _, err := decodeCustodyOperations(operations); err != nil {
		return err
	}
	*results = <-s.node.submitOperations(operations)
	return nil
}

// Read answers the encoded reads from this node's state, once that has reached their minimum indexes.
func (s custodyService) Read(operations []byte, results *[]bench.Result) error {
	reads, err := decodeCustodyOperations(operations)
	if err != nil {
		return err
	}
	n := s.node
	n.mutex.Lock()
	defer n.mutex.Unlock()
	*results = make([]bench.Result, len(reads))
	for index, read := range reads {
		for n.state.entryCount < read.minimumIndex {
			n.delivered.Wait()
		}
		(*results)[index] = n.state.readContainer(read.number)
	}
	return nil
}
