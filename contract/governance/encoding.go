package governance

import (
	"crypto/ed25519"
	"math"
	"unicode/utf8"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

// maxListLength limits the addresses, roles, prefixes and agreements of a member.
const maxListLength = 4096

// appendBaseChange appends the fields that Change, Member and Update have in format 1, in their order.
// A pointer is a boolean, followed by its value if it is not nil.
func appendBaseChange(buffer []byte, change *Change) []byte {
	buffer = appendStrings(codec.AppendList(buffer, change.Add, appendBaseMember), change.Remove)
	return appendOptional(codec.AppendList(buffer, change.Update, appendBaseUpdate), change.FaultCount, appendInt)
}

func readBaseChange(reader *codec.Reader) Change {
	return Change{
		Add:        codec.ReadList(reader, consortium.MaxMemberCount, readBaseMember),
		Remove:     readStrings(reader),
		Update:     codec.ReadList(reader, consortium.MaxMemberCount, readBaseUpdate),
		FaultCount: readOptional(reader, readInt),
	}
}

func appendBaseMember(buffer []byte, member consortium.Member) []byte {
	buffer = codec.AppendBytes(codec.AppendString(buffer, member.Name), member.SigningKey)
	buffer = appendStrings(codec.AppendString(buffer, member.CACertificates), member.Addresses)
	buffer = appendStrings(appendStrings(buffer, member.Roles), member.Prefixes)
	return appendStrings(appendInt(buffer, member.Quota), member.AcceptsFrom)
}

func readBaseMember(reader *codec.Reader) consortium.Member {
	return consortium.Member{
		Name: readString(reader), SigningKey: readKey(reader), CACertificates: readString(reader),
		Addresses: readStrings(reader), Roles: readStrings(reader), Prefixes: readStrings(reader),
		Quota: readInt(reader), AcceptsFrom: readStrings(reader),
	}
}

func appendBaseUpdate(buffer []byte, update Update) []byte {
	buffer = codec.AppendBytes(codec.AppendString(buffer, update.Name), update.SigningKey)
	buffer = appendStrings(codec.AppendString(buffer, update.CACertificates), update.Addresses)
	buffer = appendOptional(appendOptional(buffer, update.Roles, appendStrings), update.Prefixes, appendStrings)
	return appendOptional(buffer, update.Quota, appendInt)
}

func readBaseUpdate(reader *codec.Reader) Update {
	return Update{
		Name: readString(reader), SigningKey: readKey(reader), CACertificates: readString(reader),
		Addresses: readStrings(reader), Roles: readOptional(reader, readReplacement),
		Prefixes: readOptional(reader, readReplacement), Quota: readOptional(reader, readInt),
	}
}

func appendStrings(buffer []byte, values []string) []byte {
	return codec.AppendList(buffer, values, codec.AppendString)
}

func readStrings(reader *codec.Reader) []string {
	return codec.ReadList(reader, maxListLength, readString)
}

// readReplacement never returns nil, whose JSON form means that a list is unchanged.
func readReplacement(reader *codec.Reader) []string {
	return append([]string{}, readStrings(reader)...)
}

// readString requires UTF-8, which the configuration's JSON form preserves.
func readString(reader *codec.Reader) string {
	value := reader.ReadString()
	if !utf8.ValidString(value) {
		reader.Fail("string is not valid UTF-8")
	}
	return value
}

func readKey(reader *codec.Reader) ed25519.PublicKey {
	return append(ed25519.PublicKey(nil), reader.ReadBytes()...)
}

func appendInt(buffer []byte, value int) []byte { return codec.AppendInt(buffer, int64(value)) }

func readInt(reader *codec.Reader) int {
	value := reader.ReadInt()
	if value < 0 || value > math.MaxInt32 {
		reader.Fail("quota or fault_count %d is outside 0 to %d", value, math.MaxInt32)
	}
	return int(value)
}

func appendOptional[T any](buffer []byte, value *T, appendValue func([]byte, T) []byte) []byte {
	if buffer = codec.AppendBool(buffer, value != nil); value == nil {
		return buffer
	}
	return appendValue(buffer, *value)
}

func readOptional[T any](reader *codec.Reader, readValue func(*codec.Reader) T) *T {
	if !reader.ReadBool() {
		return nil
	}
	return new(readValue(reader))
}
