package viewtest

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/ledger"
)

// Member keeps all that its Verifier accepts, and the state that follows from it.
type Member struct {
	*view.Verifier
	Records []view.Record
	// ImageIndex is that of the first part of its public image.
	ImageIndex uint64
	Table      *consortium.Participants
	// PublicRows is keyed like ledger.PublicImage.Rows.
	PublicRows map[string]string
}

// NewMember returns the member called name, which knows only the keyring of the genesis.
func NewMember(name string, genesis *consortium.Keyring) *Member {
	return &Member{Verifier: view.NewVerifier(name, genesis, view.Position{}), PublicRows: map[string]string{}}
}

// Accept is view.Verifier.Accept.
func (m *Member) Accept(delivery *view.Delivery) (view.Update, error) {
	update, err := m.Verifier.Accept(delivery)
	if update.Image != nil {
		m.ImageIndex = cmp.Or(m.ImageIndex, update.ImageIndex)
		m.putRows("", update.Image.Rows)
		err = m.updateTable(update.Image.Config)
	}
	for _, record := range update.Records {
		record.Entry = slices.Clone(record.Entry)
		m.Records = append(m.Records, record)
		entry, decodeErr := ledger.DecodeEntry(record.Entry)
		if err = cmp.Or(err, decodeErr); entry.Kind == ledger.KindTableChange {
			err = cmp.Or(err, m.updateTable(entry.Config))
		} else if record.IsPublic {
			m.putRows("s"+entry.Transaction.Contract+"\x00", entry.ViewPart.GetRows())
		}
	}
	return update, err
}

func (m *Member) updateTable(encoded []byte) error {
	_, rows, err := consortium.ParseConfigAndRows(encoded)
	m.Table = m.Table.Update(rows)
	return err
}

func (m *Member) putRows(prefix string, rows ledger.Rows) {
	for row := range rows.Iterate() {
		if delete(m.PublicRows, prefix+string(row.Key)); row.Exists {
			m.PublicRows[prefix+string(row.Key)] = string(row.Value)
		}
	}
}
