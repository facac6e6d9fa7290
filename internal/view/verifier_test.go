package view_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/internal/view/viewtest"
	"github.com/nerova-freight/ledger/ledger"
)

// fixture has the view members alice, bob and idle. alice has all records so far.
type fixture struct {
	*viewtest.Consortium
	t     testing.TB
	alice *viewtest.Member
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{Consortium: viewtest.New(t, nil), t: t}
	f.Admit(consortium.ScopeView, "alice", "bob", "idle")
	f.writeRecords(3)
	f.alice = viewtest.NewMember("alice", f.Genesis.Keyring)
	f.catchUp()
	return f
}

func (f *fixture) catchUp() {
	for isComplete := false; !isComplete; {
		update, err := f.alice.Accept(f.buildDelivery(1 << 20))
		require.NoError(f.t, err)
		isComplete = update.IsComplete
	}
}

// writeRecords executes count slots, each with records of alice, of bob and of the public log.
func (f *fixture) writeRecords(count int) {
	for index := range count {
		f.ExecuteBlock(f.NewBatch("alice", viewtest.NewWrite("a")), f.NewBatch("company0",
			viewtest.NewWrite("b", "bob"), viewtest.NewWrite(fmt.Sprint(viewtest.PublicPrefix, index))))
	}
}

func (f *fixture) newReader() *viewlog.Reader {
	return f.Voter.NewReader(f.Certificate, f.Voter.Storage.Chain)
}

func (f *fixture) buildDeliveryFor(name string, request view.Request, chunkBytes int) *view.Delivery {
	delivery, err := f.newReader().BuildDelivery(f.GetConfig().GetMemberID(name), request,
		viewlog.Limits{EndIndex: math.MaxUint64, ChunkBytes: chunkBytes})
	require.NoError(f.t, err)
	return delivery
}

func (f *fixture) buildDelivery(chunkBytes int) *view.Delivery {
	return f.buildDeliveryFor("alice", f.alice.GetPosition().GetRequest(), chunkBytes)
}

func (f *fixture) proveEpochEnd(epoch int) *view.Delivery {
	end, err := f.newReader().ProveEntry(f.EpochCertificates[epoch].Size-1, f.EpochCertificates[epoch])
	require.NoError(f.t, err)
	return &view.Delivery{EpochEnds: []view.CertifiedEntry{end}}
}

func (f *fixture) requireRefusal(delivery *view.Delivery, expected error, description string) {
	f.t.Helper()
	position := f.alice.GetPosition()
	_, err := f.alice.Accept(delivery)
	require.ErrorIs(f.t, err, expected, description)
	require.Equal(f.t, position, f.alice.GetPosition(), description)
}

func copyDelivery(delivery *view.Delivery) *view.Delivery {
	return view.ReadDelivery(codec.NewReader(view.AppendDelivery(nil, delivery)))
}

func TestOmittedForgedAndReorderedRecordsAreRefused(t *testing.T) {
	for _, chunkBytes := range []int{150, 1 << 20} {
		f := newFixture(t)
		f.writeRecords(40)
		genuine := f.buildDelivery(chunkBytes)
		foreign := f.buildDeliveryFor("bob", view.Request{}, 1<<20).Own.Records[0]
		changes := map[string]func(records []view.Record, index int) []view.Record{
			"omitted": func(records []view.Record, index int) []view.Record { return slices.Delete(records, index, index+1) },
			"cut":     func(records []view.Record, index int) []view.Record { return records[:index] },
			"repeated": func(records []view.Record, index int) []view.Record {
				return slices.Insert(records, index, records[index])
			},
			"foreign": func(records []view.Record, index int) []view.Record {
				return slices.Replace(records, index, index+1, foreign)
			},
			"moved": func(records []view.Record, index int) []view.Record {
				records[index].Index++
				return records
			},
			"reordered": func(records []view.Record, index int) []view.Record {
				other := (index + 1) % len(records)
				records[index], records[other] = records[other], records[index]
				return records
			},
		}
		for name, change := range changes {
			for index := range genuine.Own.Records {
				changed := copyDelivery(genuine)
				changed.Own.Records = change(changed.Own.Records, index)
				f.requireRefusal(changed, view.ErrInvalid, name)
				changed.OwnSize += uint64(len(changed.Own.Records) - len(genuine.Own.Records))
				f.requireRefusal(changed, view.ErrInvalid, name+", with a matching size")
			}
			for index := range genuine.Public.Records {
				changed := copyDelivery(genuine)
				changed.Public.Records = change(changed.Public.Records, index)
				f.requireRefusal(changed, view.ErrInvalid, name+" public record")
			}
		}
		f.catchUp()
		require.Equal(t, f.FilterChain("alice", f.alice.ImageIndex), f.alice.Records)
	}
}

func TestAnyChangedByteIsRefused(t *testing.T) {
	f := newFixture(t)
	f.writeRecords(5)
	checkBytes := func(verifier *view.Verifier, genuine *view.Delivery) {
		data := view.AppendDelivery(nil, genuine)
		for offset := range data {
			changed := bytes.Clone(data)
			changed[offset] ^= 1
			reader := codec.NewReader(changed)
			if delivery := view.ReadDelivery(reader); reader.Finish() == nil {
				_, err := verifier.Accept(delivery)
				require.Error(t, err, "offset %d of %d", offset, len(data))
			}
		}
		_, err := verifier.Accept(genuine)
		require.NoError(t, err)
	}
	checkBytes(f.alice.Verifier, f.buildDelivery(100))
	checkBytes(view.NewVerifier("bob", f.Genesis.Keyring, view.Position{}),
		f.buildDeliveryFor("bob", view.Request{NeedsImage: true}, 100))
}

func TestAnotherMembersLogCannotHideRecords(t *testing.T) {
	f := newFixture(t)
	position := f.alice.GetPosition()
	position.Own = view.Edge{}
	f.alice.Verifier = view.NewVerifier("alice", f.Genesis.Keyring, position)
	for _, name := range []string{"idle", "bob"} {
		f.requireRefusal(f.buildDeliveryFor(name, position.GetRequest(), 1<<20), view.ErrInvalid, name)
	}
}

func TestStaleDeliveriesAreDetected(t *testing.T) {
	f := newFixture(t)
	f.ExecuteBlock()
	early, earlyCertificate := f.buildDelivery(1<<20), f.Certificate
	f.writeRecords(1)

	underNewCertificate := copyDelivery(early)
	var err error
	underNewCertificate.Trailer, err = f.newReader().ProveEntry(early.Trailer.Index, f.Certificate)
	require.NoError(t, err)
	f.requireRefusal(underNewCertificate, view.ErrInvalid, "an earlier trailer")

	withoutQuorum := f.buildDelivery(1 << 20)
	withoutQuorum.Trailer.Certificate.Shares = withoutQuorum.Trailer.Certificate.Shares[:2]
	f.requireRefusal(withoutQuorum, view.ErrInvalid, "two signatures")

	// A voter that withholds the last slot is exposed by the trailer's time, and by another voter's certificate.
	_, err = f.alice.Accept(early)
	require.NoError(t, err)
	require.NoError(t, f.alice.CheckTime(time.UnixMilli(f.Time), time.Second))
	require.ErrorIs(t, f.alice.CheckTime(time.UnixMilli(f.Time+1), time.Second), view.ErrStale)
	for expected, certificate := range map[bool]ledger.Certificate{false: earlyCertificate, true: f.Certificate} {
		isBehind, err := f.alice.IsBehind(certificate)
		require.NoError(t, err)
		require.Equal(t, expected, isBehind)
	}
	_, err = f.alice.IsBehind(withoutQuorum.Trailer.Certificate)
	require.ErrorIs(t, err, view.ErrInvalid)

	repeated := f.buildDelivery(1 << 20)
	f.catchUp()
	f.requireRefusal(early, view.ErrStale, "an earlier slot")
	f.requireRefusal(repeated, view.ErrStale, "the answer to an earlier request")
}

func TestEpochsAreLearnedInOrder(t *testing.T) {
	f := newFixture(t)
	f.ExecuteBlock(f.NewApprovals(f.NewEpochChange())...)
	f.ExecuteBlock(f.NewApprovals(f.NewEpochChange())...)
	f.writeRecords(1)
	f.requireRefusal(f.buildDelivery(1<<20), view.ErrStale, "a certificate of an unknown epoch")
	f.requireRefusal(f.proveEpochEnd(1), view.ErrStale, "a skipped epoch")
	genesis, err := f.newReader().ProveEntry(0, f.EpochCertificates[0])
	require.NoError(t, err)
	f.requireRefusal(&view.Delivery{EpochEnds: []view.CertifiedEntry{genesis}}, view.ErrInvalid, "the genesis")
	ends := slices.Concat(f.proveEpochEnd(0).EpochEnds, f.proveEpochEnd(1).EpochEnds)
	_, err = f.alice.Accept(&view.Delivery{EpochEnds: ends})
	require.NoError(t, err)
	f.catchUp()
	require.Equal(t, f.FilterChain("alice", f.alice.ImageIndex), f.alice.Records)
}

func TestRecoveryThatAbandonsRecordsIsReported(t *testing.T) {
	abandoned, recovered := newFixture(t), newFixture(t)
	abandoned.writeRecords(1)
	abandoned.catchUp()
	recovered.Recover()
	_, err := abandoned.alice.Accept(recovered.proveEpochEnd(0))
	require.Equal(t, view.AbandonedError{Index: recovered.Certificate.Size - 1}, err)
	_, err = recovered.alice.Accept(recovered.proveEpochEnd(0))
	require.NoError(t, err)
}

func TestReferencedEntryIsVerified(t *testing.T) {
	f := newFixture(t)
	last := f.alice.Records[len(f.alice.Records)-2]
	entry, err := ledger.DecodeEntry(last.Entry)
	require.NoError(t, err)
	index := slices.Collect(entry.ViewPart.VisitReferences)[0]
	answer, err := f.newReader().ProveEntry(index, f.Certificate)
	require.NoError(t, err)
	referenced, err := f.alice.VerifyEntry(index, &answer)
	require.NoError(t, err)
	require.Equal(t, "a", string(referenced.Transaction.Payload))
	_, err = f.alice.VerifyEntry(index+1, &answer)
	require.ErrorIs(t, err, view.ErrInvalid)
	answer.Entry = last.Entry
	_, err = f.alice.VerifyEntry(index, &answer)
	require.ErrorIs(t, err, view.ErrInvalid)
}

func FuzzDelivery(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	f.writeRecords(3)
	fuzzer.Add(view.AppendDelivery(nil, f.buildDelivery(100)))
	fuzzer.Add(view.AppendDelivery(nil, f.buildDeliveryFor("bob", view.Request{NeedsImage: true}, 100)))
	expected := f.FilterChain("alice", f.alice.ImageIndex)[len(f.alice.Records):]
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		update, err := view.NewVerifier("alice", f.Genesis.Keyring, f.alice.GetPosition()).
			Accept(view.ReadDelivery(codec.NewReader(data)))
		if err == nil {
			require.Equal(t, expected[:len(update.Records)], update.Records)
		}
	})
}
