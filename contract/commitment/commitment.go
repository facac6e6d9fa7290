// Package commitment is the shared contract that certifies digests of the shared state, from rule version 2 on.
//
// Every node hashes the state at the points that EndSlot schedules, outside the write path. Each company submits its
// result as a Claim, and n - f equal claims certify it. See docs/use/proofs.md.
//
// A row that does not decode counts as absent, because a custom contract with this Name can have written any row under
// rule version 1. Deleting such rows would change the shared state of the frozen rule version 2.
package commitment

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// Name is the contract's name in a transaction.
const Name = "commitment"

// Rejection codes.
const (
	CodeUnknownPoint   = "unknown_point"
	CodeAlreadyClaimed = "already_claimed"
)

// The first byte of a state key.
const (
	// schedulePrefix alone: an encoded schedule.
	schedulePrefix = 's'
	// tallyPrefix, a Kind and a size in 8 big-endian bytes: the list of votes of an open point.
	tallyPrefix = 't'
	// certifiedPrefix and a Kind: the index of the last certifying entry, and its claim.
	certifiedPrefix = 'c'
)

// Contract implements contract.Contract.
type Contract struct{}

// Name returns Name.
func (Contract) Name() string { return Name }

// Scope returns contract.Shared.
func (Contract) Scope() contract.Scope { return contract.Shared }

// GetRateLimit implements contract.RateLimiter. A correct company sends about one claim for each RequestInterval.
func (Contract) GetRateLimit() contract.RateLimit {
	return contract.RateLimit{Interval: 100 * time.Millisecond, BurstCount: 4 * MaxOpenPointCount}
}

// Apply counts an encoded Claim toward the certification of its point.
func (Contract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	claim, err := DecodeClaim(payload)
	if err != nil {
		return contract.Reject(contract.CodeMalformed, "%v", err)
	}
	certified := GetCertified(ctx.State, claim.Kind)
	key := encodeTallyKey(claim.Kind, claim.Size)
	votes, found := getVotes(ctx.State, key)
	if !found {
		return contract.Reject(CodeUnknownPoint, "no state commitment is open at size %d", claim.Size)
	}
	own := vote{ctx.Config.GetMemberID(ctx.Origin), sha256.Sum256(payload)}
	if hasVoted(votes, own.member) {
		return contract.Reject(CodeAlreadyClaimed, "%s has a claim for size %d already", ctx.Origin, claim.Size)
	}
	votes = append(votes, own)
	ctx.State.Put(key, encodeVotes(votes))
	if claim.Size <= certified.Size || countVotes(votes, own.claimHash, ctx.Config) < ctx.Config.GetQuorum() {
		return contract.Outcome{}
	}
	ctx.State.Put([]byte{certifiedPrefix, byte(claim.Kind)}, append(codec.AppendUint(nil, ctx.Index), payload...))
	return contract.Outcome{Output: []byte(certifiedOutput)}
}

// Certified is a claim that n - f companies have made. The zero value stands for none.
type Certified struct {
	Claim
	// Index is the shared entry that certified it.
	Index uint64
}

// GetCertified returns the last certified claim of kind.
func GetCertified(state contract.Reader, kind Kind) Certified {
	row, found := state.Get([]byte{certifiedPrefix, byte(kind)})
	if !found {
		return Certified{}
	}
	reader := codec.NewReader(row)
	index := reader.ReadUint()
	claim, err := DecodeClaim(reader.ReadRest())
	if err != nil {
		return Certified{}
	}
	return Certified{claim, index}
}

// Standing is the relation between a claim and the one that a member has submitted for the same point.
type Standing uint8

const (
	// StandingClosed means that the point accepts no claims, and that its claims are forgotten.
	StandingClosed Standing = iota
	// StandingMissing means that the member has submitted none.
	StandingMissing
	// StandingEqual means that the member has submitted the same claim.
	StandingEqual
	// StandingDifferent means that the member has submitted another claim.
	StandingDifferent
)

// GetStanding compares claim with the claim of member.
func GetStanding(state contract.Reader, claim Claim, member consortium.MemberID) Standing {
	switch votes, found := getVotes(state, encodeTallyKey(claim.Kind, claim.Size)); {
	case !found:
		return StandingClosed
	case !hasVoted(votes, member):
		return StandingMissing
	case slices.Contains(votes, vote{member, sha256.Sum256(claim.Encode())}):
		return StandingEqual
	default:
		return StandingDifferent
	}
}

type vote struct {
	member    consortium.MemberID
	claimHash ledger.Hash
}

func hasVoted(votes []vote, member consortium.MemberID) bool {
	return slices.ContainsFunc(votes, func(candidate vote) bool { return candidate.member == member })
}

// countVotes returns the number of votes for claimHash from the voting members of config.
func countVotes(votes []vote, claimHash ledger.Hash, config *consortium.Config) (voteCount int) {
	for index := range config.Members {
		if slices.Contains(votes, vote{config.Members[index].ID, claimHash}) {
			voteCount++
		}
	}
	return voteCount
}

func encodeTallyKey(kind Kind, size uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tallyPrefix, byte(kind)}, size)
}

func encodeVotes(votes []vote) []byte {
	return codec.AppendList(nil, votes, func(buffer []byte, next vote) []byte {
		return append(codec.AppendUint(buffer, uint64(next.member)), next.claimHash[:]...)
	})
}

func getVotes(state contract.Reader, key []byte) ([]vote, bool) {
	row, found := state.Get(key)
	reader := codec.NewReader(row)
	votes := codec.ReadList(reader, len(row), func(reader *codec.Reader) vote {
		decoded := vote{member: consortium.MemberID(reader.ReadUint())}
		reader.ReadInto(decoded.claimHash[:])
		return decoded
	})
	return votes, found && reader.Finish() == nil
}
