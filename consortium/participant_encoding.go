package consortium

import (
	"bytes"
	"slices"

	"github.com/nerova-freight/ledger/internal/platform/strict"
)

// rowSeparator precedes the participant rows that follow the result of Config.Encode, which has no line break.
var rowSeparator = []byte{'\n'}

// EncodeWithParticipants returns the result of Encode, followed by a line with all participant rows if there are any.
func (c *Config) EncodeWithParticipants() []byte {
	if c.Participants == nil {
		return c.Encode()
	}
	return slices.Concat(c.Encode(), rowSeparator, c.Participants.Encode())
}

// ParseConfigWithParticipants decodes the result of EncodeWithParticipants. It returns nil for empty data.
func ParseConfigWithParticipants(data []byte) (*Config, error) {
	config, rows, err := ParseConfigAndRows(data)
	if config != nil {
		config.Participants = config.Participants.Update(rows)
	}
	return config, err
}

// EncodeConfigAndRows is EncodeWithParticipants with other rows than those of config, which may be nil.
func EncodeConfigAndRows(config *Config, rows []Participant) (data []byte) {
	if config != nil {
		data = config.Encode()
	}
	if len(rows) > 0 {
		data = slices.Concat(data, rowSeparator, encodeJSON(rows))
	}
	return data
}

// ParseConfigAndRows decodes the result of EncodeConfigAndRows.
func ParseConfigAndRows(data []byte) (config *Config, rows []Participant, err error) {
	encodedConfig, encodedRows, hasRows := bytes.Cut(data, rowSeparator)
	if len(encodedConfig) > 0 {
		config, err = ParseConfig(encodedConfig)
	}
	if hasRows && err == nil {
		err = strict.DecodeJSON(encodedRows, &rows)
	}
	return config, rows, err
}
