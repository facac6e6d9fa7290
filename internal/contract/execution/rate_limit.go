package execution

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// RateLimitKeyPrefix starts the key of a rate limit row; a contract's name, a zero
// byte and a company follow. The row holds one zigzag varint: the steady time at
// which the limit has covered that company's transactions. It is not contract
// state, so a rejected transaction advances it too.
const RateLimitKeyPrefix byte = 'l'

// admitTransaction charges the transaction of entry to the rate limit of the
// contract, and reports whether the limit permits it at the steady time.
func (e *Executor) admitTransaction(name string, limit contract.RateLimit, entry *ledger.Entry) bool {
	origin, commitTime := entry.Origin, entry.Time+e.slot.SteadyTime-e.slot.Time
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
