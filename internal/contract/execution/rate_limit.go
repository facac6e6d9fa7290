package execution

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// RateLimitKeyPrefix starts the key of a rate limit row; a contract's name, a zero
// byte and a company follow. The row holds one zigzag varint: the rate limit time at
// which the limit has covered that company's transactions. It is not contract
// state, so a rejected transaction advances it too.
const RateLimitKeyPrefix byte = 'l'

// minClockResetMilliseconds is the least decrease of the block times that counts as a correction of the clocks. It
// is three times the range of block times that a voter accepts, so no proposer can cause it.
const minClockResetMilliseconds = 60_000

// rateLimitTimeKey is the key of a row of two zigzag varints: the highest block time since the clocks were last
// corrected, and the rate limit time, which gains what that gains.
var rateLimitTimeKey = []byte{RateLimitKeyPrefix, 0}

// advanceRateLimitTime sets rateLimitOffset for the slot of header. Under rule version 2, the rate limit time is the
// steady time, which a proposer can advance by repeating a block time.
func (e *Executor) advanceRateLimitTime(header *ledger.Entry) {
	highestTime, limitTime := header.Time, e.slot.SteadyTime
	if e.keyring.Config.HasRuleVersion(consortium.RuleVersion3) {
		if row, found := e.buffer.store.Get(rateLimitTimeKey); found {
			reader := codec.NewReader(row)
			highestTime, limitTime = reader.ReadInt(), reader.ReadInt()
		}
		blockTime := header.Time - header.ClockLag
		limitTime += max(blockTime-highestTime, 0)
		if blockTime > highestTime || blockTime > 0 && highestTime-blockTime >= minClockResetMilliseconds {
			highestTime = blockTime
		}
		e.buffer.store.Put(rateLimitTimeKey, codec.AppendInt(codec.AppendInt(e.scratch, highestTime), limitTime))
	}
	e.rateLimitOffset = limitTime - header.Time
}

// admitTransaction charges the transaction of entry to the rate limit of the
// contract, and reports whether the limit permits it.
func (e *Executor) admitTransaction(name string, limit contract.RateLimit, entry *ledger.Entry) bool {
	origin, commitTime := entry.Origin, entry.Time+e.rateLimitOffset
	key := append(append(append(append(e.scratch, RateLimitKeyPrefix), name...), 0), origin...)
	coveredTime, interval := commitTime, limit.Interval.Milliseconds()
	if row, found := e.buffer.store.Get(key); found {
		coveredTime = max(coveredTime, codec.NewReader(row).ReadInt())
	}
	if coveredTime += interval; coveredTime-commitTime > int64(limit.BurstCount)*interval {
		return false
	}
	e.buffer.store.Put(key, codec.AppendInt(nil, coveredTime))
	return true
}
