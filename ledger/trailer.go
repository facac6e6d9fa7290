package ledger

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

// MaxLogCount limits Trailer.LogCount.
const MaxLogCount = int(^consortium.MemberID(0)) + 1

// Trailer commits to every view log at the end of its slot, including the configuration that may follow it. Every view
// member sees it, so it says nothing about any one of them.
type Trailer struct {
	PublicSize uint64
	PublicRoot Hash
	// ImageIndex is the index of the first KindPublicImage of the latest image.
	ImageIndex uint64
	// MembersRoot is the root of the RFC 6962 tree of LogCount leaves. The leaf at the ID of a company that has ever been
	// a view member holds its name, and the size and the root of its log.
	LogCount    int
	MembersRoot Hash
}

func appendTrailer(buffer []byte, trailer *Trailer) []byte {
	buffer = append(codec.AppendUint(buffer, trailer.PublicSize), trailer.PublicRoot[:]...)
	buffer = codec.AppendCount(codec.AppendUint(buffer, trailer.ImageIndex), trailer.LogCount)
	return append(buffer, trailer.MembersRoot[:]...)
}

func readTrailer(reader *codec.Reader) *Trailer {
	trailer := &Trailer{PublicSize: reader.ReadUint()}
	reader.ReadInto(trailer.PublicRoot[:])
	trailer.ImageIndex, trailer.LogCount = reader.ReadUint(), reader.ReadSize(MaxLogCount)
	reader.ReadInto(trailer.MembersRoot[:])
	return trailer
}

// PublicImage is one part of the state that every view member has. A new one loads all parts of an image, which are
// consecutive entries, and then follows the public log.
type PublicImage struct {
	IsLast bool
	// PublicEdge is set in the first part: the size and the right edge of the public log whose result the image is.
	PublicEdge []byte
	// Config is a result of consortium.EncodeConfigAndRows. Only that of the first part has a configuration.
	Config []byte
	// Rows are those of the contracts. A key starts with 's', the contract's name and a zero byte.
	Rows Rows
}

func appendPublicImage(buffer []byte, image *PublicImage) []byte {
	buffer = codec.AppendBytes(codec.AppendBool(buffer, image.IsLast), image.PublicEdge)
	return append(codec.AppendBytes(buffer, image.Config), image.Rows...)
}

func readPublicImage(reader *codec.Reader) *PublicImage {
	return &PublicImage{reader.ReadBool(), reader.ReadBytes(), reader.ReadBytes(), readRows(reader)}
}

// IsViewBookkeeping reports whether entries of the kind follow a slot's transactions, for the view members.
func (k EntryKind) IsViewBookkeeping() bool {
	return k == KindTableChange || k == KindPublicImage || k == KindTrailer
}
