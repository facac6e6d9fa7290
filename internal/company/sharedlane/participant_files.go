package sharedlane

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

// fileReferenceSeparator precedes a file name in the place of a configuration's participant rows, which start with
// "\n[" in the metadata of releases up to 0.5.0.
var fileReferenceSeparator = []byte("\n#")

// ParticipantFiles lists the participant tables to which one lane's metadata refers. Each is an attachment of the lane
// that holds the result of Participants.Encode and is named by its digest, so only a changed table is written.
// With a nil ParticipantFiles, an encoding contains its table.
type ParticipantFiles struct {
	references []fileReference
}

// fileReference names the file of config.Participants, which is nil from ReadConfig until Load or Supply.
type fileReference struct {
	name   string
	config *consortium.Config
}

func getFileName(table *consortium.Participants) string {
	return fmt.Sprintf("%x.participants", table.GetDigest())
}

// AppendConfig appends the length and the encoding of config, which may be nil, with its participants.
func (f *ParticipantFiles) AppendConfig(buffer []byte, config *consortium.Config) []byte {
	switch {
	case config == nil:
		return codec.AppendBytes(buffer, nil)
	case f == nil || config.Participants == nil:
		return codec.AppendBytes(buffer, config.EncodeWithParticipants())
	}
	name := getFileName(config.Participants)
	f.references = append(f.references, fileReference{name, config})
	return codec.AppendBytes(buffer, slices.Concat(config.Encode(), fileReferenceSeparator, []byte(name)))
}

// ReadConfig reads what AppendConfig wrote. A table that is in a file stays nil until Load or Supply.
func (f *ParticipantFiles) ReadConfig(reader *codec.Reader) *consortium.Config {
	data, name, hasReference := reader.ReadBytes(), []byte(nil), false
	if f != nil {
		data, name, hasReference = bytes.Cut(data, fileReferenceSeparator)
	}
	config, err := consortium.ParseConfigWithParticipants(data)
	if err != nil {
		reader.Fail("%v", err)
	} else if hasReference && config != nil {
		f.references = append(f.references, fileReference{string(name), config})
	}
	return config
}

// ListAttachments returns the known tables, for a flush of store. It keeps the files that store has committed.
func (f *ParticipantFiles) ListAttachments(store *state.Store) (attachments []state.Attachment) {
	committedNames := store.ListAttachments()
	for _, reference := range f.references {
		table := reference.config.Participants
		isListed := func(listed state.Attachment) bool { return listed.Name == reference.name }
		if table == nil || slices.ContainsFunc(attachments, isListed) {
			continue
		}
		attachment := state.Attachment{Name: reference.name}
		if !slices.Contains(committedNames, reference.name) {
			attachment.Write = func(output io.Writer) error {
				_, err := output.Write(table.Encode())
				return err
			}
		}
		attachments = append(attachments, attachment)
	}
	return attachments
}

// Load reads the missing tables from the attachments of store.
func (f *ParticipantFiles) Load(store *state.Store) error {
	for _, reference := range f.references {
		if reference.config.Participants != nil {
			continue
		}
		var data []byte
		err := store.ReadAttachment(reference.name, func(content io.Reader, _ int64) (err error) {
			data, err = io.ReadAll(content)
			return err
		})
		if err != nil {
			return err
		}
		table, err := consortium.ParseParticipants(data)
		if err != nil {
			return fmt.Errorf("participant table %s: %w", reference.name, err)
		}
		f.Supply(table)
	}
	return f.CheckIsComplete()
}

// Supply gives table to each configuration that lacks it.
func (f *ParticipantFiles) Supply(table *consortium.Participants) {
	for _, reference := range f.references {
		if table != nil && reference.config.Participants == nil && reference.name == getFileName(table) {
			reference.config.Participants = table
		}
	}
}

// CheckIsComplete returns an error if a configuration lacks its table.
func (f *ParticipantFiles) CheckIsComplete() error {
	for _, reference := range f.references {
		if reference.config.Participants == nil {
			return fmt.Errorf("no participant table has the digest in the file name %s", reference.name)
		}
	}
	return nil
}
