package groupkey_test

import (
	"crypto/ecdh"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

const distantIndex = 1 << 30

func TestNoRequestRefersToADistantGrant(t *testing.T) {
	f := newFixture(t)
	f.submitRequest(1, sender)
	f.sharedSize = distantIndex
	_, renewing := f.sealRequest(2, sender)
	_, concurrent := f.sealRequest(1, sender)
	for _, index := range f.executePayloads(sender, append(renewing, concurrent...)...) {
		entry := f.openEntry(index, sender, sender)
		require.Equal(t, custody.AccessDecrypted, entry.Access)
		require.Zero(t, entry.Operation.Envelope.KeyIndex)
	}
}

// openDistantEntries opens 1,000 entries with different distant grants, and returns the last result.
func openDistantEntries(opener *groupkey.Opener, chain groupkey.Chain) (entry custody.HistoryEntry, err error) {
	for index := range uint64(1000) {
		entry = custody.HistoryEntry{Index: distantIndex, Origin: sender, Access: custody.AccessConfidential}
		entry.Operation.Envelope.KeyIndex = index + 1
		_, err = opener.Open(chain, &entry)
	}
	return entry, err
}

func readEmptyEntry(uint64) (ledger.Entry, error) { return ledger.Entry{}, nil }

func TestLocalGrantsAreReadAtAnyDistance(t *testing.T) {
	entry, err := openDistantEntries(&groupkey.Opener{Company: receiver},
		groupkey.Chain{ReadEntry: readEmptyEntry, IsLocal: func(uint64) bool { return true }})
	require.NoError(t, err)
	require.Equal(t, custody.AccessConfidential, entry.Access)
}

func TestFeedFailsForAsLongAsTheArchiveOfAGrantIsDown(t *testing.T) {
	outage := errors.New("the archive is down")
	_, err := openDistantEntries(&groupkey.Opener{Company: receiver}, groupkey.Chain{
		ReadEntry: func(uint64) (ledger.Entry, error) { return ledger.Entry{}, outage },
		IsRetried: func(error) bool { return true },
	})
	require.ErrorIs(t, err, outage)
}

func TestDisclosuresDoNotUseTheLimitOnDistantGrants(t *testing.T) {
	opener, chain := &groupkey.Opener{Company: receiver}, groupkey.Chain{ReadEntry: readEmptyEntry}
	entry := custody.HistoryEntry{Index: distantIndex, Origin: sender}
	entry.Operation.Kind = custody.KindDisclose
	for index := range uint64(1000) {
		_, _, err := opener.ReadEarlierEntry(chain, &entry, index)
		require.NoError(t, err)
	}
	entry.Operation.Kind = custody.KindMovement
	_, isAvailable, err := opener.ReadEarlierEntry(chain, &entry, 1)
	require.NoError(t, err)
	require.True(t, isAvailable)
}

// The entries exceed every limit on distant reads, and each has its grant at another index.
func TestFeedDecryptsThousandsOfEntriesWithArchivedGrants(t *testing.T) {
	const entryCount = 2500
	f := newFixture(t)
	request, payloads := f.sealRequest(1, sender, receiver)
	payload, err := request.AppendSealed(nil, distantIndex/2, &handoff, []string{sender, receiver})
	require.NoError(t, err)
	indexes, readEntry := f.executePayloads(sender, payloads[0], payload), f.GetEntryFunc(contract.Shared)
	stored, err := readEntry(indexes[1])
	require.NoError(t, err)
	keys, readCount := []*ecdh.PrivateKey{consortiumtest.NewEncryptionKey(receiver)}, 0
	opener := groupkey.Opener{
		Consortium: f.Consortium.ID, Company: receiver, LoadKeys: func() []*ecdh.PrivateKey { return keys },
	}
	chain := groupkey.Chain{
		ReadEntry: func(uint64) (ledger.Entry, error) { return readEntry(indexes[0]) },
		IsRetried: func(error) bool { return true }, CountArchiveRead: func() { readCount++ },
	}
	for offset := range uint64(entryCount) {
		entry, err := custody.DecodeEntry(distantIndex+offset, &stored)
		require.NoError(t, err)
		_, err = opener.Open(chain, &entry)
		require.NoError(t, err)
		require.Equal(t, custody.AccessDecrypted, entry.Access, offset)
	}
	require.Equal(t, entryCount, readCount)
}

func TestFeedLimitsOnlyTheReferencesToMissingGrants(t *testing.T) {
	const entryCount = 3000
	f := newFixture(t)
	index := f.submitRequest(2, sender, receiver)[0]
	stored, err := f.GetEntryFunc(contract.Shared)(index)
	require.NoError(t, err)
	opener := groupkey.Opener{Consortium: f.Consortium.ID, Company: receiver}
	// Every archived entry has a grant of sender, and none of rival.
	for origin, expectedCount := range map[string]int{sender: entryCount, rival: 1024} {
		readCount := 0
		chain := groupkey.Chain{
			ReadEntry: func(uint64) (ledger.Entry, error) { return stored, nil },
			IsRetried: func(error) bool { return true }, CountArchiveRead: func() { readCount++ },
		}
		for keyIndex := range uint64(entryCount) {
			entry := custody.HistoryEntry{Index: distantIndex, Origin: origin}
			entry.Operation.Envelope.KeyIndex = index + keyIndex
			_, err := opener.Open(chain, &entry)
			require.NoError(t, err)
			require.Equal(t, origin == sender, slices.Contains(entry.Operation.Readers, receiver))
		}
		require.Equal(t, expectedCount, readCount, origin)
	}
}

func TestGrantThatDoesNotOpenIsReadAgainOnlyWithANewKey(t *testing.T) {
	f := newFixture(t)
	index, readEntry := f.submitRequest(2, sender, receiver)[1], f.GetEntryFunc(contract.Shared)
	stored, err := readEntry(index)
	require.NoError(t, err)
	virtualtime.RunTest(t, func(t *testing.T) {
		keys, readCount := []*ecdh.PrivateKey{consortiumtest.NewEncryptionKey(rival)}, 0
		opener := groupkey.Opener{
			Consortium: f.Consortium.ID, Company: receiver, LoadKeys: func() []*ecdh.PrivateKey { return keys },
		}
		requireAccess := func(expected custody.Access) {
			entry, err := custody.DecodeEntry(index, &stored)
			require.NoError(t, err)
			_, err = opener.Open(groupkey.Chain{ReadEntry: func(index uint64) (ledger.Entry, error) {
				readCount++
				return readEntry(index)
			}}, &entry)
			require.NoError(t, err)
			require.Equal(t, expected, entry.Access)
		}
		for range 3 {
			time.Sleep(time.Minute)
			requireAccess(custody.AccessUndecryptable)
		}
		require.Equal(t, 1, readCount)

		// The digest changes only together with the keys that decrypt.
		oldDigest := opener.GetKeyDigest()
		keys = append(keys, consortiumtest.NewEncryptionKey(receiver))
		requireAccess(custody.AccessUndecryptable)
		require.Equal(t, oldDigest, opener.GetKeyDigest())
		time.Sleep(time.Second)
		require.NotEqual(t, oldDigest, opener.GetKeyDigest())
		requireAccess(custody.AccessDecrypted)
	})
}

func TestDisclosedKeyThatTheNodeCannotUnwrapIsUndecryptable(t *testing.T) {
	f := newFixture(t)
	entry := f.openEntry(f.submitRequest(1, sender, receiver)[0], rival, rival)
	key, err := groupkey.WrapEntryKey(f.Consortium.Keyring, receiver, rival, entry.Index, &custody.EntryKey{})
	require.NoError(t, err)
	opener := groupkey.Opener{Consortium: f.Consortium.ID, Company: rival}
	require.Nil(t, opener.OpenDisclosed(&entry, []custody.ReceivedKey{{Discloser: receiver, Wrapped: key.Wrapped}}))
	require.Equal(t, custody.AccessUndecryptable, entry.Access)
}
