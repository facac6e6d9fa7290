// Package evidence is the shared contract that records proof of equivocation.
// Its payload is an encoded consortium.Evidence. One proof for each signing key
// is enough, so further ones are rejected.
package evidence

import (
	"cmp"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// Name is the contract's name in a transaction.
const Name = "evidence"

// Rejection codes.
const (
	CodeInvalid         = "invalid_evidence"
	CodeAlreadyRecorded = "already_recorded"
)

// A state key is the accused company's name, 0 and its signing key. A row is
// rowVersion and the fields of a Record in order.
const rowVersion = 1

// Record is committed evidence.
type Record struct {
	// Index is the entry on the shared chain, and Time its commit time in Unix milliseconds.
	Index uint64
	Time  int64
	// Epoch names the configuration that holds the accused company's key.
	Epoch    uint64
	Reporter string
	Evidence consortium.Evidence
}

// Contract implements contract.Contract.
type Contract struct{}

// Name returns Name.
func (Contract) Name() string { return Name }

// Scope returns contract.Shared.
func (Contract) Scope() contract.Scope { return contract.Shared }

// GetRateLimit implements contract.RateLimiter. A proof costs two signature
// checks, and a correct company sends at most one against each member.
func (Contract) GetRateLimit() contract.RateLimit {
	return contract.RateLimit{Interval: 100 * time.Millisecond, BurstCount: consortium.MaxMemberCount}
}

// Apply records evidence that holds under a member's current signing key.
func (Contract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	proof, err := consortium.DecodeEvidence(payload)
	if err != nil {
		return contract.Reject(contract.CodeMalformed, "%v", err)
	}
	if IsRecorded(ctx.State, ctx.Config, proof.Company) {
		return contract.Reject(CodeAlreadyRecorded, "evidence against the current key of %s is recorded already",
			proof.Company)
	}
	if err := proof.Verify(ctx.Host.GetKeyring()); err != nil {
		return contract.Reject(CodeInvalid, "%v", err)
	}
	row := codec.AppendInt(codec.AppendUint([]byte{rowVersion}, ctx.Index), ctx.Time)
	row = codec.AppendString(codec.AppendUint(row, ctx.Config.Epoch), ctx.Origin)
	ctx.State.Put(encodeKey(ctx.Config.GetMember(proof.Company)), append(row, payload...))
	return contract.Outcome{}
}

func encodeKey(member *consortium.Member) []byte {
	return append([]byte(member.Name+"\x00"), member.SigningKey...)
}

// IsRecorded reports whether evidence against company's key in config is committed.
func IsRecorded(state contract.Reader, config *consortium.Config, company string) bool {
	member := config.GetMember(company)
	if member == nil {
		return false
	}
	_, found := state.Get(encodeKey(member))
	return found
}

// ListRecords returns all committed evidence, ordered by the accused company.
func ListRecords(scan contract.ScanFunc) ([]Record, error) {
	var records []Record
	var decodeErr error
	err := scan.ScanPrefix("", "", func(_, row []byte) bool {
		reader := codec.NewReader(row)
		reader.ReadVersion("evidence row", rowVersion)
		record := Record{
			Index: reader.ReadUint(), Time: reader.ReadInt(), Epoch: reader.ReadUint(), Reporter: reader.ReadString(),
		}
		record.Evidence, decodeErr = consortium.DecodeEvidence(reader.ReadRest())
		records = append(records, record)
		return decodeErr == nil
	})
	return records, cmp.Or(err, decodeErr)
}
