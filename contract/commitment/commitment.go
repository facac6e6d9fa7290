// Package commitment is the shared contract that certifies digests of the shared state, from rule version 2 on.
//
// Every node hashes the state at the points that EndSlot schedules, outside the write path. Each company submits its
// result as a Claim, and n - f equal claims certify it. See docs/proofs.md.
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
	certified, err := GetCertified(ctx.State, claim.Kind)
	contract.FailOnCorruptState(err)
	key := encodeTallyKey(claim.Kind, claim.Size)
	row, found := ctx.State.Get(key)
	votes, err := decodeVotes(row)
	// A malformed row of a point that is not open is from a custom contract; see DeleteMalformedRows.
	if !found || err != nil && !isPointOpen(ctx.State, claim.Point) {
		return contract.Reject(CodeUnknownPoint, "no state commitment is open at size %d", claim.Size)
	}
	contract.FailOnCorruptState(err)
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
func GetCertified(state contract.Reader, kind Kind) (Certified, error) {
	row, found := state.Get([]byte{certifiedPrefix, byte(kind)})
	if !found {
		return Certified{}, nil
	}
	reader := codec.NewReader(row)
	index := reader.ReadUint()
	claim, err := DecodeClaim(reader.ReadRest())
	return Certified{claim, index}, err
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
func GetStanding(state contract.Reader, claim Claim, member consortium.MemberID) (Standing, error) {
	row, found := state.Get(encodeTallyKey(claim.Kind, claim.Size))
	if !found {
		return StandingClosed, nil
	}
	switch votes, err := decodeVotes(row); {
	case !hasVoted(votes, member):
		return StandingMissing, err
	case slices.Contains(votes, vote{member, sha256.Sum256(claim.Encode())}):
		return StandingEqual, err
	default:
		return StandingDifferent, err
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

func decodeVotes(row []byte) ([]vote, error) {
	reader := codec.NewReader(row)
	votes := codec.ReadList(reader, len(row), func(reader *codec.Reader) vote {
		decoded := vote{member: consortium.MemberID(reader.ReadUint())}
		reader.ReadInto(decoded.claimHash[:])
		return decoded
	})
	return votes, reader.Finish()
}
