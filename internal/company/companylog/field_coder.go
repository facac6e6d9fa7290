package companylog

import (
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/network/identity"
)

// fieldCoder decodes the fields that it visits from reader or, if reader is nil,
// appends them to buffer. Each format thus lists its fields once.
type fieldCoder struct {
	reader *codec.Reader
	buffer []byte
}

func (c *fieldCoder) visitUints(fields ...*uint64) {
	for _, field := range fields {
		if c.reader != nil {
			*field = c.reader.ReadUint()
		} else {
			c.buffer = codec.AppendUint(c.buffer, *field)
		}
	}
}

func (c *fieldCoder) visitIDs(fields ...*local.ReplicaID) {
	for _, field := range fields {
		c.visitUints((*uint64)(field))
	}
}

func (c *fieldCoder) visitBools(fields ...*bool) {
	for _, field := range fields {
		if c.reader != nil {
			*field = c.reader.ReadBool()
		} else {
			c.buffer = codec.AppendBool(c.buffer, *field)
		}
	}
}

func (c *fieldCoder) visitStrings(fields ...*string) {
	for _, field := range fields {
		if c.reader != nil {
			*field = c.reader.ReadString()
		} else {
			c.buffer = codec.AppendString(c.buffer, *field)
		}
	}
}

func (c *fieldCoder) visitBytes(field *[]byte) {
	if c.reader != nil {
		*field = c.reader.ReadBytes()
	} else {
		c.buffer = codec.AppendBytes(c.buffer, *field)
	}
}

// visitEnum visits one byte of at most maximum.
func (c *fieldCoder) visitEnum(field *uint8, maximum uint8) {
	if c.reader == nil {
		c.buffer = append(c.buffer, *field)
		return
	}
	*field = c.reader.ReadUint8()
	if *field > maximum {
		c.reader.Fail("enumeration has value %d, the maximum is %d", *field, maximum)
	}
}

func (c *fieldCoder) visitConfiguration(field *configuration) {
	if c.reader != nil {
		*field = readConfiguration(c.reader)
	} else {
		c.buffer = appendConfiguration(c.buffer, *field)
	}
}

func (c *fieldCoder) visitChange(field *Change) {
	c.visitEnum((*uint8)(&field.Kind), uint8(ChangePromoteNode))
	c.visitStrings(&field.Node.Name, &field.Node.Address)
}

// visitEntries visits a count, the first index, and each entry's term, kind and data.
func (c *fieldCoder) visitEntries(field *[]local.Entry) {
	visitLength(c, field, maxMessageEntries)
	entries := *field
	for i := range entries {
		if i == 0 {
			c.visitUints(&entries[0].Index)
		} else if c.reader != nil {
			entries[i].Index = entries[i-1].Index + 1
		}
		c.visitUints(&entries[i].Term)
		c.visitEnum((*uint8)(&entries[i].Kind), uint8(local.EntryMembership))
		c.visitBytes(&entries[i].Data)
	}
}

// visitLength visits the length of a list, whose elements the caller then visits.
func visitLength[T any](c *fieldCoder, field *[]T, maxLength int) {
	if c.reader != nil {
		*field = make([]T, c.reader.ReadCount(maxLength))
	} else {
		c.buffer = codec.AppendCount(c.buffer, len(*field))
	}
}

func (c *fieldCoder) visitDurations(fields ...*time.Duration) {
	for _, field := range fields {
		if c.reader != nil {
			*field = time.Duration(c.reader.ReadUint())
		} else {
			c.buffer = codec.AppendUint(c.buffer, uint64(*field))
		}
	}
}

func (c *fieldCoder) visitLogPoints(fields ...*logPoint) {
	for _, field := range fields {
		c.visitUints(&field.term, &field.index, &field.digest)
	}
}

func (c *fieldCoder) visitIdentity(field *identity.Identity) {
	if c.reader != nil {
		*field = identity.Read(c.reader)
	} else {
		c.buffer = field.Append(c.buffer)
	}
}

// readFormatVersion reads the version byte of a stored format, all of whose versions are still read.
func readFormatVersion(reader *codec.Reader, format string, latestVersion uint8) uint8 {
	version := reader.ReadUint8()
	if version < 1 || version > latestVersion {
		reader.Fail("%s has format version %d, expected 1 to %d", format, version, latestVersion)
	}
	return version
}
