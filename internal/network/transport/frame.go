package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/nerova-freight/ledger/internal/codec"
)

const (
	wireVersion      = 1
	frameHeaderBytes = 5
	controlChannel   = 255
	maxHelloBytes    = 256
	// maxPreallocationBytes is the most that is allocated for a payload before its bytes arrive.
	maxPreallocationBytes = 4 << 20
)

// Channel separates the protocols that share a connection. 255 is reserved.
type Channel uint8

func appendFrameHeader(buffer []byte, channel Channel, length int) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(length)), byte(channel))
}

type frameReader struct {
	source   io.Reader
	maxBytes int
	header   [frameHeaderBytes]byte
}

// readFrame returns the next frame, with a newly allocated payload.
func (r *frameReader) readFrame() (Channel, []byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return 0, nil, err
	}
	length := int(binary.BigEndian.Uint32(r.header[:]))
	if length > r.maxBytes {
		return 0, nil, fmt.Errorf("frame of %d bytes exceeds the limit %d", length, r.maxBytes)
	}
	payload := make([]byte, min(length, maxPreallocationBytes))
	for offset := 0; ; {
		if _, err := io.ReadFull(r.source, payload[offset:]); err != nil {
			return 0, nil, err
		}
		if offset = len(payload); offset == length {
			return Channel(r.header[4]), payload, nil
		}
		nextLength := min(length, 4*offset)
		payload = slices.Grow(payload, nextLength-offset)[:nextLength]
	}
}

// hello opens a connection.
type hello struct {
	// term is the sender's leadership term on a Link, and 0 on a Mesh.
	term uint64
	// session is random for each Mesh and each Link activation.
	session uint64
	// service names a Mesh stream, and is empty on a message connection.
	service string
}

func writeHello(destination io.Writer, message hello) error {
	payload := binary.AppendUvarint([]byte{wireVersion}, message.term)
	payload = binary.AppendUvarint(payload, message.session)
	payload = codec.AppendString(payload, message.service)
	_, err := destination.Write(append(appendFrameHeader(nil, controlChannel, len(payload)), payload...))
	return err
}

func readHello(source io.Reader) (hello, error) {
	_, payload, err := (&frameReader{source: source, maxBytes: maxHelloBytes}).readFrame()
	if err != nil {
		return hello{}, err
	}
	reader := codec.NewReader(payload)
	reader.ReadVersion("transport hello", wireVersion)
	message := hello{term: reader.ReadUint(), session: reader.ReadUint(), service: reader.ReadString()}
	return message, reader.Finish()
}
