package main

import (
	"encoding/gob"
	"net"
	"time"

	"github.com/hyperledger/SmartBFT/smartbftprotos"
	"google.golang.org/protobuf/proto"
)

const (
	// maxQueuedFrameCount bounds the frames that wait for one connection. A sender blocks beyond it.
	maxQueuedFrameCount = 1 << 14
	redialInterval      = 20 * time.Millisecond
)

// frame carries a consensus message or a forwarded request.
type frame struct {
	Sender    uint64
	IsRequest bool
	Data      []byte
}

// network implements api.Comm on plain TCP, with one connection for each direction. It loses no message.
type network struct {
	id       uint64
	listener net.Listener
	// queues is indexed by node id - 1.
	queues []chan frame
}

// connectNetwork listens on node id's address, and returns when it has connected to all the other addresses.
func connectNetwork(id uint64, addresses []string) (*network, error) {
	listener, err := net.Listen("tcp", addresses[id-1])
	if err != nil {
		return nil, err
	}
	n := &network{id: id, listener: listener, queues: make([]chan frame, len(addresses))}
	for index, address := range addresses {
		if uint64(index+1) == id {
			continue
		}
		connection, err := net.Dial("tcp", address)
		for ; err != nil; connection, err = net.Dial("tcp", address) { // The parent process enforces startTimeout.
			time.Sleep(redialInterval)
		}
		queue, encoder := make(chan frame, maxQueuedFrameCount), gob.NewEncoder(connection)
		n.queues[index] = queue
		go func() {
			for f := range queue {
				exitOnError(encoder.Encode(f))
			}
		}()
	}
	return n, nil
}

// receiveMessages calls the handlers on one goroutine for each sender.
func (n *network) receiveMessages(
	handleMessage func(uint64, *smartbftprotos.Message), handleRequest func(uint64, []byte),
) {
	for {
		connection, err := n.listener.Accept()
		exitOnError(err)
		go func() {
			defer connection.Close()
			for decoder := gob.NewDecoder(connection); ; {
				var f frame
				if decoder.Decode(&f) != nil {
					return // The parent process reports the sender's exit.
				}
				if f.IsRequest {
					handleRequest(f.Sender, f.Data)
					continue
				}
				message := new(smartbftprotos.Message)
				exitOnError(proto.Unmarshal(f.Data, message))
				handleMessage(f.Sender, message)
			}
		}()
	}
}

func (n *network) SendConsensus(targetID uint64, message *smartbftprotos.Message) {
	data, err := proto.Marshal(message)
	exitOnError(err)
	n.queues[targetID-1] <- frame{Sender: n.id, Data: data}
}

func (n *network) SendTransaction(targetID uint64, request []byte) {
	n.queues[targetID-1] <- frame{Sender: n.id, IsRequest: true, Data: request}
}

func (n *network) Nodes() []uint64 {
	ids := make([]uint64, len(n.queues))
	for index := range ids {
		ids[index] = uint64(index + 1)
	}
	return ids
}
