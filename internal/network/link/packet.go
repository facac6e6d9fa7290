package link

import (
	"encoding/binary"
	"time"

	"github.com/nerova-freight/ledger/codec"
)

const (
	// maxHeaderBytes exceeds the length of any encoded packet without its data.
	maxHeaderBytes = 128
	// MaxPacketBytes is the length of the largest packet.
	MaxPacketBytes = maxHeaderBytes + maxChunkBytes
	// maxMilliseconds limits decoded times, so that differences between them cannot overflow. It is 34 years.
	maxMilliseconds = 1 << 40
)

const (
	flagChunk byte = 1 << iota
	// flagLastChunk marks the chunk that ends a message.
	flagLastChunk
	// flagReportRequest asks for an early report, because the sender's window is filling.
	flagReportRequest
	flagProbe
	flagEcho
	flagDelay
)

// packet is the unit that one connection carries. Its class travels beside it.
//
//	uint8 flags
//	in Control only:    varint send time in ms | for each class: uvarint consumed chunks, uvarint arrived bytes
//	with flagDelay:     varint one-way delay in ms
//	with flagProbe:     8-byte nonce
//	with flagEcho:      8-byte nonce
//	with flagChunk:     uvarint sequence number | data
type packet struct {
	flags byte
	// sendTime is on the sender's clock.
	sendTime time.Duration
	report   [ClassCount]acknowledgement
	// delay is the recent arrival time minus sendTime of the packets in the other direction, so it includes the offset
	// between the two clocks.
	delay       time.Duration
	probe, echo uint64
	sequence    uint64
	data        []byte
}

// acknowledgement holds cumulative counts of one class.
type acknowledgement struct {
	// consumedCount is the number of chunks that have left the receive buffer.
	consumedCount uint64
	// arrivedBytes counts the data that has left the network, with copies and chunks that are out of order.
	arrivedBytes uint64
}

func (p *packet) hasFlag(flag byte) bool { return p.flags&flag != 0 }

func (p *packet) appendHeader(buffer []byte, class Class) []byte {
	buffer = append(buffer, p.flags)
	if class == Control {
		buffer = codec.AppendInt(buffer, p.sendTime.Milliseconds())
		for _, counts := range p.report {
			buffer = codec.AppendUint(buffer, counts.consumedCount)
			buffer = codec.AppendUint(buffer, counts.arrivedBytes)
		}
	}
	if p.hasFlag(flagDelay) {
		buffer = codec.AppendInt(buffer, p.delay.Milliseconds())
	}
	if p.hasFlag(flagProbe) {
		buffer = binary.BigEndian.AppendUint64(buffer, p.probe)
	}
	if p.hasFlag(flagEcho) {
		buffer = binary.BigEndian.AppendUint64(buffer, p.echo)
	}
	if p.hasFlag(flagChunk) {
		buffer = codec.AppendUint(buffer, p.sequence)
	}
	return buffer
}

func decodePacket(class Class, data []byte) (packet, error) {
	reader := codec.NewReader(data)
	decoded := packet{flags: reader.ReadUint8()}
	if class == Control {
		decoded.sendTime = readMilliseconds(reader)
		for index := range decoded.report {
			decoded.report[index] = acknowledgement{consumedCount: reader.ReadUint(), arrivedBytes: reader.ReadUint()}
		}
	}
	if decoded.hasFlag(flagDelay) {
		decoded.delay = readMilliseconds(reader)
	}
	if decoded.hasFlag(flagProbe) {
		decoded.probe = readNonce(reader)
	}
	if decoded.hasFlag(flagEcho) {
		decoded.echo = readNonce(reader)
	}
	if decoded.hasFlag(flagChunk) {
		decoded.sequence = reader.ReadUint()
		decoded.data = reader.ReadRest()
	}
	return decoded, reader.Finish()
}

func readMilliseconds(reader *codec.Reader) time.Duration {
	value := reader.ReadInt()
	if value < -maxMilliseconds || value > maxMilliseconds {
		reader.Fail("time of %d ms exceeds the limit %d", value, int64(maxMilliseconds))
	}
	return time.Duration(value) * time.Millisecond
}

func readNonce(reader *codec.Reader) uint64 {
	var nonce [8]byte
	reader.ReadInto(nonce[:])
	return binary.BigEndian.Uint64(nonce[:])
}
