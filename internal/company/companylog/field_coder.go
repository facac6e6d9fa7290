package companylog

import (
	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/codec"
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
	} else if *field = c.reader.ReadUint8(); *field > maximum {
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
	c.visitEnum((*uint8)(&field.Kind), uint8(ChangeTransferLeadership))
	c.visitStrings(&field.Node.Name, &field.Node.Address)
}

// visitEntries visits a count, the first index, and each entry's term, kind and data.
func (c *fieldCoder) visitEntries(field *[]local.Entry) {
	if c.reader != nil {
		*field = make([]local.Entry, c.reader.ReadCount(maxMessageEntries))
	} else {
		c.buffer = codec.AppendCount(c.buffer, len(*field))
	}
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
