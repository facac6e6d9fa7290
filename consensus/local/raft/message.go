package raft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/local"
)

// The header of every message kind, version 1:
//
//	version byte, index, log term, commit index, reject hint (varints), reject (boolean)
const headerVersion = 1

// firstEntryType offsets entry kinds past the library's own entry types, so that
// it treats every entry as opaque. Type zero is its leader's empty entry.
const firstEntryType = 16

var messageTypes = [...]raftpb.MessageType{
	local.MessageVoteRequest: raftpb.MsgVote,
	local.MessageVote:        raftpb.MsgVoteResp,
	local.MessageAppend:      raftpb.MsgApp,
	local.MessageAppendReply: raftpb.MsgAppResp,
}

func encodeEntryKind(kind local.EntryKind) raftpb.EntryType {
	return firstEntryType + raftpb.EntryType(kind)
}

func encodeEntries(entries []local.Entry) []*raftpb.Entry {
	// One allocation holds each entry with the scalars that it points to.
	type entryWithFields struct {
		entry       raftpb.Entry
		index, term uint64
		entryType   raftpb.EntryType
	}
	encoded := make([]*raftpb.Entry, len(entries))
	for i, entry := range entries {
		fields := &entryWithFields{index: entry.Index, term: entry.Term, entryType: encodeEntryKind(entry.Kind)}
		fields.entry = raftpb.Entry{Index: &fields.index, Term: &fields.term, Type: &fields.entryType, Data: entry.Data}
		encoded[i] = &fields.entry
	}
	return encoded
}

func appendDecodedEntries(decoded []local.Entry, entries []*raftpb.Entry) []local.Entry {
	for _, entry := range entries {
		kind := local.EntryKind(max(entry.GetType()-firstEntryType, 0))
		decoded = append(
			decoded,
			local.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Kind: kind, Data: entry.GetData()},
		)
	}
	return decoded
}

func encodeMessage(message *raftpb.Message) local.Message {
	header := append(make([]byte, 0, 24), headerVersion)
	header = codec.AppendUint(header, message.GetIndex())
	header = codec.AppendUint(header, message.GetLogTerm())
	header = codec.AppendUint(header, message.GetCommit())
	header = codec.AppendUint(header, message.GetRejectHint())
	encoded := local.Message{
		From:    local.ReplicaID(message.GetFrom()),
		To:      local.ReplicaID(message.GetTo()),
		Term:    message.GetTerm(),
		Header:  codec.AppendBool(header, message.GetReject()),
		Entries: appendDecodedEntries(nil, message.GetEntries()),
	}
	for kind := local.MessageVoteRequest; kind <= local.MessageAppendReply; kind++ {
		if messageTypes[kind] == message.GetType() {
			encoded.Kind = kind
		}
	}
	return encoded
}

func decodeMessage(message local.Message) (*raftpb.Message, error) {
	if message.Kind < local.MessageVoteRequest || message.Kind > local.MessageAppendReply || message.Term == 0 {
		return nil, fmt.Errorf("raft message has kind %d and term %d", message.Kind, message.Term)
	}
	// One allocation holds the message with the scalars that it points to.
	fields := &struct {
		message                                      raftpb.Message
		from, to, term, index, logTerm, commit, hint uint64
		messageType                                  raftpb.MessageType
		reject                                       bool
	}{from: uint64(message.From), to: uint64(message.To), term: message.Term, messageType: messageTypes[message.Kind]}
	reader := codec.NewReader(message.Header)
	reader.ReadVersion("raft message", headerVersion)
	fields.index, fields.logTerm = reader.ReadUint(), reader.ReadUint()
	fields.commit, fields.hint = reader.ReadUint(), reader.ReadUint()
	fields.reject = reader.ReadBool()
	if len(message.Entries) > 0 && message.Entries[0].Index != fields.index+1 {
		reader.Fail("first entry has index %d, expected %d", message.Entries[0].Index, fields.index+1)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode raft message: %w", err)
	}
	fields.message = raftpb.Message{
		Type: &fields.messageType, From: &fields.from, To: &fields.to, Term: &fields.term,
		Index: &fields.index, LogTerm: &fields.logTerm, Commit: &fields.commit,
		Reject: &fields.reject, RejectHint: &fields.hint, Entries: encodeEntries(message.Entries),
	}
	return &fields.message, nil
}
