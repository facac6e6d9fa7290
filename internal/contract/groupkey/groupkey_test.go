package groupkey_test

import (
	"crypto/ecdh"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	sender   = "company0"
	receiver = "company1"
	rival    = "company2"
)

// handoff is rejected, because its container is not registered. Its grant must serve all the same.
var handoff = custody.Operation{
	Kind: custody.KindHandoff, Container: "CSQU3054383", Company: receiver, Event: custody.Event{Remark: "secret"},
}

type fixture struct {
	*contracttest.Ledger
	t          *testing.T
	sealer     groupkey.Sealer
	sharedSize uint64
}

func newFixture(t *testing.T) *fixture {
	return &fixture{Ledger: contracttest.New(t, custody.Contract{}), t: t}
}

// sealRequest returns a request of count handoffs for readers, with its payloads.
func (f *fixture) sealRequest(count int, readers ...string) (request *groupkey.Request, payloads [][]byte) {
	request = f.sealer.StartRequest(f.Consortium.Keyring, sender, f.sharedSize+1)
	for offset := range count {
		payload, err := request.AppendSealed(nil, offset, &handoff, readers)
		require.NoError(f.t, err)
		payloads = append(payloads, payload)
	}
	return request, payloads
}

func (f *fixture) executePayloads(origin string, payloads ...[]byte) (indexes []uint64) {
	for _, payload := range payloads {
		index, _ := f.Execute(origin, custody.Name, payload)
		indexes = append(indexes, index)
	}
	return indexes
}

func (f *fixture) submitRequest(count int, readers ...string) []uint64 {
	request, payloads := f.sealRequest(count, readers...)
	indexes := f.executePayloads(sender, payloads...)
	request.ConfirmGrants(f.GetEntryFunc(contract.Shared), indexes[0])
	return indexes
}

// openEntry returns the entry at index as company sees it with the private keys of keyNames.
func (f *fixture) openEntry(index uint64, company string, keyNames ...string) custody.HistoryEntry {
	opener := groupkey.Opener{Consortium: f.Consortium.ID, Company: company}
	opener.LoadKeys = func() (keys []*ecdh.PrivateKey) {
		for _, name := range keyNames {
			keys = append(keys, consortiumtest.NewEncryptionKey(name))
		}
		return keys
	}
	stored, err := f.GetEntryFunc(contract.Shared)(index)
	require.NoError(f.t, err)
	entry, err := custody.DecodeEntry(index, &stored)
	require.NoError(f.t, err)
	_, err = opener.Open(groupkey.Chain{ReadEntry: f.GetEntryFunc(contract.Shared)}, &entry)
	require.NoError(f.t, err)
	require.Equal(f.t, entry.Access == custody.AccessDecrypted, entry.Operation.Event.Remark == "secret")
	return entry
}

func TestOnlyReadersOpenDetailsWhereverTheGrantIs(t *testing.T) {
	f := newFixture(t)
	indexes := append(f.submitRequest(2, sender, receiver), f.submitRequest(1, receiver, sender, sender)...)
	var references []custody.KeyReference
	for _, index := range indexes {
		require.Equal(t, custody.AccessDecrypted, f.openEntry(index, sender, sender).Access)
		require.Equal(t, custody.AccessDecrypted, f.openEntry(index, receiver, receiver).Access)
		require.Equal(t, custody.AccessUndecryptable, f.openEntry(index, receiver, rival).Access)
		entry := f.openEntry(index, rival, rival)
		require.Equal(t, custody.AccessConfidential, entry.Access)
		require.Equal(t, []string{sender, receiver}, entry.Operation.Readers)
		references = append(references, entry.Operation.Envelope.KeyReference)
	}
	require.Equal(t, []custody.KeyReference{{KeyDistance: 1}, {KeyIndex: indexes[0]}}, references[1:])
}

func TestNewEpochUsesTheRotatedKeyAndOldEntriesTheOldOne(t *testing.T) {
	f := newFixture(t)
	oldIndex := f.submitRequest(1, sender, receiver)[0]
	f.Config.Epoch++
	f.Config.GetMember(receiver).EncryptionKey = consortiumtest.NewEncryptionKey("rotated").PublicKey().Bytes()
	newIndex := f.submitRequest(1, sender, receiver)[0]
	require.Equal(t, custody.AccessUndecryptable, f.openEntry(newIndex, receiver, receiver).Access)
	for _, index := range []uint64{oldIndex, newIndex} {
		require.Equal(t, custody.AccessDecrypted, f.openEntry(index, receiver, receiver, "rotated").Access)
	}
}

func TestRetryThatAnotherNodeSealedFirstDoesNotConfirmTheGrant(t *testing.T) {
	f := newFixture(t)
	otherNode := &fixture{Ledger: f.Ledger, t: t}
	retry, _ := f.sealRequest(1, sender, receiver)
	retry.ConfirmGrants(f.GetEntryFunc(contract.Shared), otherNode.submitRequest(1, sender, receiver)[0])
	index := f.submitRequest(1, sender, receiver)[0]
	require.Equal(t, custody.AccessDecrypted, f.openEntry(index, receiver, receiver).Access)
}

func TestPartySeesThatDishonestDetailsAreUndecryptable(t *testing.T) {
	f := newFixture(t)
	indexes := f.submitRequest(1, sender)
	grantIndex := f.submitRequest(1, sender, receiver)[0]
	_, copied := f.sealRequest(1, sender, receiver)
	stored, err := f.GetEntryFunc(contract.Shared)(grantIndex)
	require.NoError(t, err)
	indexes = append(indexes, f.executePayloads(rival, copied[0], stored.Transaction.Payload)...)
	for _, reference := range []custody.KeyReference{
		{KeyIndex: grantIndex}, {KeyIndex: 1 << 40}, {KeyDistance: 1 << 40}, {Grant: []byte("malformed")},
	} {
		payload, err := handoff.AppendSealed(nil, custody.Sender{}, &custody.GroupKey{}, reference)
		require.NoError(t, err)
		indexes = append(indexes, f.executePayloads(sender, payload)...)
	}
	for _, index := range indexes {
		require.Equal(t, custody.AccessUndecryptable, f.openEntry(index, receiver, receiver).Access, index)
	}
}

func TestOneRequestRenewsAnOldGrant(t *testing.T) {
	f := newFixture(t)
	oldIndex := f.submitRequest(1, sender)[0]
	f.sharedSize = 1 << 20
	renewal, payloads := f.sealRequest(1, sender)
	getKeyIndex := func() uint64 {
		return f.openEntry(f.submitRequest(1, sender)[0], sender, sender).Operation.Envelope.KeyIndex
	}
	require.Equal(t, oldIndex, getKeyIndex())
	newIndex := f.executePayloads(sender, payloads...)[0]
	renewal.ConfirmGrants(f.GetEntryFunc(contract.Shared), newIndex)
	require.Equal(t, newIndex, getKeyIndex())
}

func TestDistantGrantsNeitherFailNorStallAFeed(t *testing.T) {
	opener, readCount := groupkey.Opener{Company: receiver}, 0
	readEntry := func(uint64) (ledger.Entry, error) {
		readCount++
		return ledger.Entry{}, errors.New("the archive is down")
	}
	for index := range uint64(10_000) {
		entry := custody.HistoryEntry{Index: 1 << 30, Origin: rival}
		entry.Operation.Envelope.KeyIndex = index + 1
		_, err := opener.Open(groupkey.Chain{ReadEntry: readEntry}, &entry)
		require.NoError(t, err)
		require.Equal(t, custody.AccessUnavailable, entry.Access)
	}
	require.Less(t, readCount, 1000)
}
