package replica

import (
	"bytes"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// ColdRows lets every node apply a request without the archive. The node that received the request attaches each
// row that the request reads and whose position is below the end of its index's last export. A node that lacks a row
// has purged it, so it has not changed since.
type ColdRows struct {
	recordsEnd, requestIDsEnd uint64
	// values omits the absent rows.
	values map[string][]byte
}

func appendColdRows(buffer []byte, rows *ColdRows) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, rows.recordsEnd), rows.requestIDsEnd)
	return codec.AppendMap(buffer, rows.values, codec.AppendBytes)
}

func readColdRows(reader *codec.Reader) ColdRows {
	return ColdRows{
		recordsEnd: reader.ReadUint(), requestIDsEnd: reader.ReadUint(),
		values: codec.ReadMap(reader, (*codec.Reader).ReadBytes),
	}
}

// AttachColdRows returns a copy of the record of a request, with rows after its transaction count.
func AttachColdRows(record []byte, rows *ColdRows) []byte {
	reader := codec.NewReader(record[1:])
	reader.ReadBytes() // the key
	reader.ReadFixed(len(RequestDigest{}))
	reader.ReadUint() // the expiry bucket
	attached := bytes.Clone(record[:len(record)-reader.Len()])
	attached = appendColdRows(codec.AppendUint(attached, reader.ReadUint()+coldRowsFlag), rows)
	return append(attached, reader.ReadRest()...)
}

// tieredStore is the state as the log lane reads and writes it: the local rows, over the cold rows of the request
// that is being applied.
type tieredStore struct {
	*state.Store
	chain    *chain.Chain
	catalogs *coldCatalogs
	attached map[string][]byte
}

func newTieredStore(private *storage.Lane, catalogs *coldCatalogs) *tieredStore {
	return &tieredStore{Store: private.State, chain: private.Chain, catalogs: catalogs}
}

func (s *tieredStore) Get(key []byte) ([]byte, bool) {
	value, found := s.Store.Get(key)
	if !found {
		value, found = s.attached[string(key)]
	}
	if isTombstone(key, value) {
		return nil, false
	}
	return value, found
}

func (s *tieredStore) Delete(key []byte) {
	if s.catalogs.applied.Load().IsEnabled() && bytes.HasPrefix(key, recordSource.StartKey) {
		s.Put(key, encodeTombstone(s.chain.GetSize()))
	} else {
		s.Store.Delete(key)
	}
}

// getPermanentBucket returns the bucket of a request id that never expires.
func (s *tieredStore) getPermanentBucket() uint64 {
	if s.catalogs.applied.Load().IsEnabled() {
		return lsm.FirstPermanentBucket + s.chain.GetSize()
	}
	return lsm.NeverExpires
}

// useColdRows makes Get use the cold rows of request. It returns false if some node may have purged a row that they
// lack. The id then stays unknown, so the client's next attempt runs with newer rows.
func (s *tieredStore) useColdRows(request *Request) bool {
	indexes, rows := &s.catalogs.applied.Load().Indexes, &request.coldRows
	s.attached = rows.values
	if rows.requestIDsEnd < indexes[cold.RequestIDs].PurgeLimit && request.Key.GetTime() == 0 {
		return false
	}
	if rows.recordsEnd >= indexes[cold.Records].PurgeLimit || request.Scope != contract.Private {
		return true
	}
	readsRecord := false
	for reader := codec.NewReader(request.Body); reader.Len() > 0 && !readsRecord; {
		if name, payload := ledger.ReadTransaction(reader); string(name) == records.Name {
			records.Contract{}.DeclareKeys(payload, func([]byte) { readsRecord = true })
		}
	}
	return !readsRecord
}
