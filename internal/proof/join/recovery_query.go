package join

import (
	"bufio"
	"net"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
)

const recoveryQueryTimeout = 3 * time.Second

// ServeRecoveryQuery answers one request of Sources.FetchFork with recoveries, and no other kind of request.
func ServeRecoveryQuery(stream net.Conn, recoveries []consortium.Recovery) {
	if stream.SetDeadline(time.Now().Add(recoveryQueryTimeout)) != nil {
		return
	}
	message, err := readMessage(bufio.NewReader(stream), maxRequestBytes)
	if err != nil {
		return
	}
	if asked, err := decodeRequest(message); err == nil && asked.kind == requestRecoveries {
		// The caller repeats a query that gets no response.
		_ = writeMessage(stream, append([]byte{statusSuccess}, wire.EncodeRecoveries(recoveries)...))
	}
}
