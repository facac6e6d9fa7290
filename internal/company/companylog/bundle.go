package companylog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/local"
)

// A Packet carries one bundle, which its receiver handles in one step:
//
//	version byte | CRC-32 of the engine's name, little endian | varint generation | one or more messages

type bundleHeader struct {
	engineChecksum uint32
	// generation is 0 from a node without data.
	generation uint64
}

func getEngineChecksum(engine local.Factory) uint32 { return crc32.ChecksumIEEE([]byte(engine.Name)) }

func estimateMessageBytes(m message) int {
	const fixedFieldBytes, entryFieldBytes = 128, 16
	var entries []local.Entry
	switch m := m.(type) {
	case *engineMessage:
		entries = m.Entries
	case *entryReply:
		entries = m.entries
	}
	byteCount := fixedFieldBytes
	for _, entry := range entries {
		byteCount += entryFieldBytes + len(entry.Data)
	}
	return byteCount
}

func encodeBundle(header bundleHeader, bundle []message) []byte {
	capacity := 0
	for _, m := range bundle {
		capacity += estimateMessageBytes(m)
	}
	buffer := append(make([]byte, 0, capacity), formatVersion)
	coder := fieldCoder{buffer: binary.LittleEndian.AppendUint32(buffer, header.engineChecksum)}
	coder.visitUints(&header.generation)
	for _, m := range bundle {
		coder.buffer = append(coder.buffer, byte(m.getType()))
		m.visitFields(&coder)
	}
	return coder.buffer
}

// decodeBundle returns messages that alias data. It refuses a bundle whose header does not match own.
func decodeBundle(own bundleHeader, data []byte) ([]message, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion("company log message", formatVersion)
	if checksum := reader.ReadFixed(4); checksum != nil && binary.LittleEndian.Uint32(checksum) != own.engineChecksum {
		return nil, errors.New("it is configured with a different local engine")
	}
	if generation := reader.ReadUint(); generation != own.generation && generation != 0 && own.generation != 0 {
		return nil, fmt.Errorf("it holds generation %d of the company's ledger, and this node generation %d; "+
			"a backup is restored on all nodes or on none", generation, own.generation)
	}
	coder := &fieldCoder{reader: reader}
	var bundle []message
	for len(bundle) == 0 || reader.Len() > 0 {
		decodedType := messageType(reader.ReadUint8())
		construct := messageConstructors[decodedType]
		if construct == nil {
			reader.Fail("unknown message type %d", decodedType)
			break
		}
		decoded := construct()
		decoded.visitFields(coder)
		bundle = append(bundle, decoded)
	}
	return bundle, reader.Finish()
}

// findAnnouncedCommitIndex returns the highest commit index in the heartbeats of bundle, or zero.
func findAnnouncedCommitIndex(bundle []message) (commitIndex uint64) {
	for _, m := range bundle {
		if announcement, isHeartbeat := m.(*heartbeat); isHeartbeat {
			commitIndex = max(commitIndex, announcement.commit.index)
		}
	}
	return commitIndex
}

// isCommittedAppend reports whether m is an append of entries up to commitIndex.
func isCommittedAppend(m message, commitIndex uint64) bool {
	wrapped, isEngine := m.(*engineMessage)
	return isEngine && wrapped.Kind == local.MessageAppend && len(wrapped.Entries) > 0 &&
		wrapped.Entries[len(wrapped.Entries)-1].Index <= commitIndex
}
