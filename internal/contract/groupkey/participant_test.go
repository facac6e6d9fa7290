package groupkey_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
)

func TestReplacedKeyOfAParticipantOpensNoLaterDetails(t *testing.T) {
	const reader = "participant1"
	f := newFixture(t)
	participants := consortiumtest.NewParticipants(f.Config, 1)
	f.Consortium.Keyring = f.Consortium.Keyring.WithParticipants(participants)
	earlier := f.submitRequest(1, sender, reader)[0]
	f.submitRequest(1, sender, receiver)
	require.Equal(t, "secret", f.openEntry(earlier, reader, reader).Operation.Event.Remark)

	rows := participants.ListRows()
	rows[0].EncryptionKey, rows[0].Version = consortiumtest.NewEncryptionKey("rotated").PublicKey().Bytes(), 2
	f.Consortium.Keyring = f.Consortium.Keyring.WithParticipants(participants.Update(rows))
	later := f.submitRequest(1, sender, reader)[0]
	require.Empty(t, f.openEntry(later, reader, reader).Operation.Event.Remark)
	require.Equal(t, "secret", f.openEntry(later, reader, "rotated").Operation.Event.Remark)

	request, _ := f.sealRequest(1, sender, receiver)
	require.False(t, request.CarriesGrants(), "other readers keep their group key")
}
