package config

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"
)

// Duration is a time.Duration that is written as text, such as "24h".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	value, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("is %q, expected a duration such as \"90s\" or \"24h\"", text)
	}
	*d = Duration(value)
	return nil
}

// ByteSize is a byte count that is written as text, such as "256MiB".
type ByteSize int64

// MarshalText implements encoding.TextMarshaler.
func (s ByteSize) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%dB", int64(s)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	// ParseBytes drops every comma, so it would read 1,5GB as 15GB.
	if bytes.ContainsRune(text, ',') {
		return fmt.Errorf("is %q, expected a size without a comma, such as \"1.5GB\" or \"1500MB\"", text)
	}
	value, err := humanize.ParseBytes(string(text))
	if err != nil || value > math.MaxInt64 {
		return fmt.Errorf("is %q, expected a size such as \"256MiB\" or \"2GB\"", text)
	}
	*s = ByteSize(value)
	return nil
}
