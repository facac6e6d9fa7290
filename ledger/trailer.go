package ledger

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

// MaxLogCount limits Trailer.LogCount.
const MaxLogCount = int(^consortium.MemberID(0)) + 1

// Trailer commits to every view log at the end of its slot, including the configuration that may follow it.
type Trailer struct {
	PublicSize uint64
	PublicRoot Hash
	// MembersRoot is the root of the RFC 6962 tree of LogCount leaves. The leaf at each member ID holds the size and the
	// root of that member's log, which is empty if it has never been a view member.
	LogCount    int
	MembersRoot Hash
	// BatchOrigins lists the slot's batches that view members have sent, in ascending order.
	BatchOrigins []BatchOrigin
}

// BatchOrigin names the view log that holds the record of the batch at Offset in the slot header.
type BatchOrigin struct {
	Offset int
	ID     consortium.MemberID
}

func appendTrailer(buffer []byte, trailer *Trailer) []byte {
	buffer = append(codec.AppendUint(buffer, trailer.PublicSize), trailer.PublicRoot[:]...)
	buffer = append(codec.AppendCount(buffer, trailer.LogCount), trailer.MembersRoot[:]...)
	return codec.AppendList(buffer, trailer.BatchOrigins, func(buffer []byte, origin BatchOrigin) []byte {
		return codec.AppendUint(codec.AppendCount(buffer, origin.Offset), uint64(origin.ID))
	})
}

func readTrailer(reader *codec.Reader) *Trailer {
	trailer := &Trailer{PublicSize: reader.ReadUint()}
	reader.ReadInto(trailer.PublicRoot[:])
	trailer.LogCount = reader.ReadSize(MaxLogCount)
	reader.ReadInto(trailer.MembersRoot[:])
	trailer.BatchOrigins = readListFromCopy(reader, MaxBlockBatchCount, func(reader *codec.Reader) BatchOrigin {
		return BatchOrigin{reader.ReadSize(MaxBlockBatchCount), consortium.MemberID(reader.ReadSize(MaxLogCount - 1))}
	})
	return trailer
}
