package codec_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
)

func TestRoundTrip(t *testing.T) {
	numbers := []int64{0, 1, -1, 63, -64, 64, math.MaxInt64, math.MinInt64}
	data := codec.AppendList(nil, numbers, codec.AppendInt)
	data = codec.AppendBool(codec.AppendString(codec.AppendUint(data, math.MaxUint64), "text"), true)

	reader := codec.NewReader(data)
	require.Equal(t, numbers, codec.ReadList(reader, len(numbers), (*codec.Reader).ReadInt))
	require.Equal(t, uint64(math.MaxUint64), reader.ReadUint())
	require.Equal(t, "text", reader.ReadString())
	require.True(t, reader.ReadBool())
	require.NoError(t, reader.Finish())
}

func TestReaderRefusesAmbiguousOrTruncatedInput(t *testing.T) {
	for name, test := range map[string]struct {
		data []byte
		read func(*codec.Reader)
	}{
		"padded varint":     {[]byte{0x81, 0}, func(r *codec.Reader) { r.ReadUint() }},
		"truncated varint":  {[]byte{0x81}, func(r *codec.Reader) { r.ReadUint() }},
		"boolean 2":         {[]byte{2}, func(r *codec.Reader) { r.ReadBool() }},
		"truncated string":  {[]byte{3, 'a'}, func(r *codec.Reader) { r.ReadBytes() }},
		"count above limit": {[]byte{2, 0, 0}, func(r *codec.Reader) { codec.ReadList(r, 1, (*codec.Reader).ReadUint) }},
		"trailing byte":     {[]byte{1, 1}, func(r *codec.Reader) { r.ReadUint() }},
		"other version":     {[]byte{2}, func(r *codec.Reader) { r.ReadVersion("test", 1) }},
	} {
		reader := codec.NewReader(test.data)
		test.read(reader)
		require.ErrorIs(t, reader.Finish(), codec.ErrMalformed, name)
	}
}

// FuzzReader compares the reader's own varint decoding with encoding/binary.
func FuzzReader(f *testing.F) {
	f.Add([]byte{0x81, 0, 0}, 5)
	f.Add([]byte{2, 0, 0}, 1)
	f.Add(append(codec.AppendBytes(nil, make([]byte, 128)), 1), 128)
	f.Add(codec.AppendBytes(nil, make([]byte, 1<<14)), 1<<14)
	f.Add(codec.AppendUint(nil, math.MaxUint64), 0)
	f.Add(append(bytes.Repeat([]byte{0xff}, 9), 2), 0)
	f.Add(append(bytes.Repeat([]byte{0x80}, 10), 1), 0)
	f.Fuzz(func(t *testing.T, data []byte, limit int) {
		limit = max(limit, 0)
		number, width := binary.Uvarint(data)
		isValid := width > 0 && width == len(codec.AppendUint(nil, number))
		reader := codec.NewReader(data)
		value := reader.ReadUint()
		if require.Equal(t, isValid, reader.Err() == nil); isValid {
			require.Equal(t, number, value)
			require.Equal(t, len(data)-width, reader.Len())
		}
		isValid = isValid && number <= uint64(min(limit, len(data)-width))
		reader = codec.NewReader(data)
		text := reader.ReadLimitedBytes(limit)
		if require.Equal(t, isValid, reader.Err() == nil); isValid {
			require.Equal(t, data[width:][:number], text)
			require.Equal(t, len(data)-width-len(text), reader.Len())
		}
	})
}
