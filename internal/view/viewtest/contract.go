package viewtest

import (
	"strings"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// PublicPrefix starts the keys of the public rows of the contract that replaces custody.
const PublicPrefix = "public/"

// NoteContractName is that of a custom contract, which stores its payload under its origin.
const NoteContractName = "note"

// Reject in place of a key makes the transaction of NewWrite fail.
const Reject = "reject"

// NewWrite returns a transaction that writes the row with key, and whose audience is its sender and members. It
// references the last entry that wrote that row. A key with PublicPrefix is published instead.
func NewWrite(key string, members ...string) ledger.Transaction {
	return ledger.Transaction{Contract: "custody", Payload: []byte(strings.Join(append([]string{key}, members...), " "))}
}

// writeContract replaces custody, and executes the transactions of NewWrite.
type writeContract struct{}

func (writeContract) Name() string                 { return "custody" }
func (writeContract) Scope() contract.Scope        { return contract.Shared }
func (writeContract) SupportsVersion(int) bool     { return true }
func (writeContract) AllowsParticipants(int) bool  { return true }
func (writeContract) ListPublicPrefixes() []string { return []string{PublicPrefix} }

func (writeContract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	words := strings.Fields(string(payload))
	key := []byte(words[0])
	if words[0] == Reject {
		return contract.Reject("refused", "by request")
	}
	if ctx.Audience != nil {
		if previous, found := ctx.State.Get(key); found {
			ctx.Audience.AddReference(codec.NewReader(previous).ReadUint())
		}
		if strings.HasPrefix(words[0], PublicPrefix) {
			ctx.Audience.Publish()
		}
		for _, name := range words[1:] {
			ctx.Audience.AddMember(name)
		}
		ctx.Audience.AddRow(key)
	}
	ctx.State.Put(key, codec.AppendUint(ctx.Scratch, ctx.Index))
	return contract.Outcome{}
}

type noteContract struct{}

func (noteContract) Name() string                { return NoteContractName }
func (noteContract) Scope() contract.Scope       { return contract.Shared }
func (noteContract) AllowsParticipants(int) bool { return true }

func (noteContract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	if len(payload) == 0 {
		ctx.State.Delete([]byte(ctx.Origin))
	} else {
		ctx.State.Put([]byte(ctx.Origin), payload)
	}
	return contract.Outcome{}
}
