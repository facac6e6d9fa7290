package view

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

var (
	// ErrInvalid is wrapped by the error for data that no honest voter sends.
	ErrInvalid = errors.New("the delivery is invalid")
	// ErrStale is wrapped by the error for data that is older than the member's, or answers an earlier Request. An honest
	// voter can send it.
	ErrStale = errors.New("the delivery is stale")
)

// AbandonedError reports that an offline recovery has abandoned the shared entries from Index on, of which the member
// has seen some. It continues with a Verifier whose Position has only the earlier ones.
type AbandonedError struct{ Index uint64 }

func (e AbandonedError) Error() string {
	return fmt.Sprintf("an offline recovery has abandoned the shared entries from index %d on", e.Index)
}

// Position is all that a member stores to verify further deliveries. The zero value is that of a new member.
type Position struct {
	Own, Public Edge
	// HasImage reports that the member has loaded a whole public image. Until then, NextImageIndex is the index of its
	// next part, or 0.
	HasImage       bool
	NextImageIndex uint64
	// SharedSize is above the index of each entry that the member has. After a complete Update it is the certified size.
	SharedSize uint64
	// Time is that of the slot of the last complete Update, in Unix milliseconds.
	Time int64
}

// GetRequest returns the request for what follows the position.
func (p Position) GetRequest() Request {
	return Request{
		OwnSize: p.Own.Size, PublicSize: p.Public.Size, SharedSize: p.SharedSize,
		NeedsImage: !p.HasImage, ImageIndex: p.NextImageIndex,
	}
}

// AddRecord advances the position over a record of an Update.
func (p *Position) AddRecord(record Record) {
	edge := &p.Own
	if record.IsPublic {
		edge = &p.Public
	}
	edge.AppendSubtree(0, record.ComputeLeafHash(), nil)
	p.SharedSize = max(p.SharedSize, record.Index+1)
}

// AddImagePart advances the position over the Image of an Update, which is the shared entry at index.
func (p *Position) AddImagePart(index uint64, image *ledger.PublicImage) error {
	if p.NextImageIndex == 0 {
		reader := codec.NewReader(image.PublicEdge)
		if p.Public = ReadEdge(reader); reader.Finish() != nil {
			return fmt.Errorf("the image at index %d has no edge of the public log", index)
		}
	}
	if p.HasImage, p.NextImageIndex, p.SharedSize = image.IsLast, index+1, max(p.SharedSize, index+1); p.HasImage {
		p.NextImageIndex = 0
	}
	return nil
}

func (p Position) clone() Position {
	p.Own, p.Public = p.Own.Clone(), p.Public.Clone()
	return p
}

// Update is the verified content of a Delivery, whose memory it shares. It is empty for one with EpochEnds.
type Update struct {
	Certificate ledger.Certificate
	// Image, unless nil, is the next part of the public image, and ImageIndex is its index.
	Image      *ledger.PublicImage
	ImageIndex uint64
	// Records are the next ones of both logs, in the order of the shared chain.
	Records []Record
	// IsComplete reports that the member now has every record up to Certificate.
	IsComplete bool
}

// Verifier checks the deliveries to one member, from any voters. It is not safe for concurrent use.
type Verifier struct {
	name     string
	keyring  *consortium.Keyring
	position Position
}

// NewVerifier returns the Verifier of the company called name. The member trusts keyring, which is that of the genesis
// or an earlier result of GetKeyring.
func NewVerifier(name string, keyring *consortium.Keyring, position Position) *Verifier {
	return &Verifier{name: name, keyring: keyring, position: position.clone()}
}

// GetKeyring returns that of the latest known epoch, which can be later than the records. A Request names its epoch.
func (v *Verifier) GetKeyring() *consortium.Keyring { return v.keyring }

// GetPosition returns a copy of the position after the last accepted delivery.
func (v *Verifier) GetPosition() Position { return v.position.clone() }

// Accept verifies delivery, and advances the position over it. After an error, which wraps ErrInvalid or ErrStale or is
// an AbandonedError, the Verifier is unchanged.
func (v *Verifier) Accept(delivery *Delivery) (Update, error) {
	next := NewVerifier(v.name, v.keyring, v.position)
	update, err := next.applyDelivery(delivery)
	if err != nil {
		return Update{}, classifyError(err)
	}
	*v = *next
	return update, nil
}

func classifyError(err error) error {
	if _, isAbandoned := errors.AsType[AbandonedError](err); err == nil || isAbandoned || errors.Is(err, ErrStale) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrInvalid, err)
}

func (v *Verifier) applyDelivery(delivery *Delivery) (Update, error) {
	for index := range delivery.EpochEnds {
		if err := v.applyEpochEnd(&delivery.EpochEnds[index]); err != nil || index == len(delivery.EpochEnds)-1 {
			return Update{}, err
		}
	}
	trailer, err := v.verifyTrailer(&delivery.Trailer)
	update := Update{Certificate: delivery.Trailer.Certificate}
	switch {
	case err != nil:
		return update, err
	case v.position.HasImage == (delivery.Image != nil):
		return update, fmt.Errorf("%w: it has an image or lacks one, unlike the last request", ErrStale)
	case delivery.Image != nil:
		return update, v.applyImage(delivery.Image, trailer.Trailer, &update)
	}
	if err := v.verifyLogs(delivery, trailer.Trailer); err != nil {
		return update, err
	}
	update.Records, update.IsComplete = mergeRecords(delivery, trailer.Trailer.PublicSize)
	for _, record := range update.Records {
		v.position.AddRecord(record)
	}
	if update.IsComplete {
		v.position.SharedSize, v.position.Time = update.Certificate.Size, trailer.Time
	} else if len(update.Records) == 0 {
		return update, errors.New("it omits all missing records of a log")
	}
	return update, nil
}

func (v *Verifier) applyEpochEnd(end *CertifiedEntry) error {
	entry, err := v.verifyEntry(end)
	switch {
	case err != nil:
		return err
	case entry.Kind != ledger.KindConfiguration || end.Index != end.Certificate.Size-1:
		return fmt.Errorf("entry %d does not end epoch %d", end.Index, end.Certificate.Epoch)
	}
	config, err := consortium.ParseConfig(entry.Config)
	if err != nil {
		return err
	}
	if _, isRecovery := config.GetStartingRecovery(); isRecovery && v.position.SharedSize > end.Index {
		return AbandonedError{end.Index}
	}
	v.keyring, err = consortium.NewKeyring(v.keyring.ID, config)
	return err
}

// VerifyEntry checks the answer to a request for the shared entry at index. Its errors are those of Accept.
func (v *Verifier) VerifyEntry(index uint64, answer *CertifiedEntry) (ledger.Entry, error) {
	if answer.Index != index {
		return ledger.Entry{}, fmt.Errorf("%w: it has entry %d, expected %d", ErrInvalid, answer.Index, index)
	}
	entry, err := v.verifyEntry(answer)
	return entry, classifyError(err)
}

func (v *Verifier) verifyCertificate(certificate ledger.Certificate) error {
	if epoch := v.keyring.Config.Epoch; certificate.Epoch != epoch {
		return fmt.Errorf("%w: its certificate has epoch %d, expected %d", ErrStale, certificate.Epoch, epoch)
	}
	return certificate.Verify(v.keyring)
}

func (v *Verifier) verifyEntry(certified *CertifiedEntry) (ledger.Entry, error) {
	if err := v.verifyCertificate(certified.Certificate); err != nil {
		return ledger.Entry{}, err
	}
	return decodeProvenEntry(&certified.ProvenEntry, certified.Certificate.Checkpoint)
}

func decodeProvenEntry(proven *ProvenEntry, checkpoint ledger.Checkpoint) (ledger.Entry, error) {
	leaf := tlog.RecordHash(proven.Entry)
	if tlog.CheckRecord(proven.Proof, int64(checkpoint.Size), checkpoint.Root, int64(proven.Index), leaf) != nil {
		return ledger.Entry{}, fmt.Errorf("entry %d is not in the chain of slot %d", proven.Index, checkpoint.Slot)
	}
	return ledger.DecodeEntry(proven.Entry)
}

// verifyTrailer accepts only the trailer of the certificate's own slot: one of the last two entries, since a slot with
// a trailer has at least two. If the second last precedes a recovery, the certificate says so.
func (v *Verifier) verifyTrailer(certified *CertifiedEntry) (ledger.Entry, error) {
	entry, err := v.verifyEntry(certified)
	switch certificate := &certified.Certificate; {
	case err != nil:
	case entry.Kind != ledger.KindTrailer || certified.Index+2 < certificate.Size || certificate.IsRecovery:
		err = fmt.Errorf("entry %d is not the trailer of slot %d", certified.Index, certificate.Slot)
	case certificate.Size < v.position.SharedSize:
		err = fmt.Errorf("%w: it ends at size %d, but the member is at %d", ErrStale, certificate.Size, v.position.SharedSize)
	}
	return entry, err
}

func (v *Verifier) applyImage(proven *ProvenEntry, trailer *ledger.Trailer, update *Update) error {
	if expected := cmp.Or(v.position.NextImageIndex, trailer.ImageIndex); proven.Index != expected {
		return fmt.Errorf("%w: it has the part of an image at index %d, expected %d", ErrStale, proven.Index, expected)
	}
	entry, err := decodeProvenEntry(proven, update.Certificate.Checkpoint)
	if err != nil {
		return err
	}
	if entry.Kind != ledger.KindPublicImage {
		return fmt.Errorf("entry %d is no part of an image", proven.Index)
	}
	update.Image, update.ImageIndex = entry.PublicImage, proven.Index
	return v.position.AddImagePart(proven.Index, entry.PublicImage)
}

func (v *Verifier) verifyLogs(delivery *Delivery, trailer *ledger.Trailer) error {
	ownRoot, ownErr := computeLogRoot(v.position.Own, &delivery.Own, delivery.OwnSize)
	publicRoot, publicErr := computeLogRoot(v.position.Public, &delivery.Public, trailer.PublicSize)
	if err := cmp.Or(ownErr, publicErr); err != nil {
		return err
	}
	if publicRoot != trailer.PublicRoot {
		return errors.New("its public records do not lead to the certified root")
	}
	leaf := tlog.RecordHash(AppendMemberLeaf(nil, v.name, delivery.OwnSize, &ownRoot))
	if tlog.CheckRecord(
		delivery.MemberProof, int64(trailer.LogCount), trailer.MembersRoot, int64(delivery.MemberID), leaf,
	) != nil {
		return fmt.Errorf("its records do not lead to the certified root of the log of %s", v.name)
	}
	return nil
}

// computeLogRoot returns the root of a log of size records, which start with those of known and of chunk.
func computeLogRoot(known Edge, chunk *Chunk, size uint64) (Hash, error) {
	if chunk.Start != known.Size {
		return Hash{}, fmt.Errorf("%w: it starts at record %d, expected %d", ErrStale, chunk.Start, known.Size)
	}
	edge := known.Clone()
	for index := range chunk.Records {
		edge.AppendSubtree(0, chunk.Records[index].ComputeLeafHash(), nil)
	}
	proof := chunk.Proof
	for ; len(proof) > 0 && edge.Size < size; proof = proof[1:] {
		edge.AppendSubtree(GetNextLevel(edge.Size, size), proof[0], nil)
	}
	if edge.Size != size || len(proof) > 0 {
		return Hash{}, fmt.Errorf("%d records from position %d and a proof of %d hashes do not form a log of size %d",
			len(chunk.Records), chunk.Start, len(chunk.Proof), size)
	}
	return edge.ComputeRoot(), nil
}

// mergeRecords leaves out the records that one of a later delivery can precede.
func mergeRecords(delivery *Delivery, publicSize uint64) (records []Record, isComplete bool) {
	end := min(getKnownEnd(&delivery.Own, delivery.OwnSize), getKnownEnd(&delivery.Public, publicSize))
	records = slices.Concat(delivery.Own.Records, delivery.Public.Records)
	for index := range records {
		records[index].IsPublic = index >= len(delivery.Own.Records)
	}
	records = slices.DeleteFunc(records, func(record Record) bool { return record.Index >= end })
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Compare(a.Index, b.Index) })
	return records, end == math.MaxUint64
}

// getKnownEnd returns an index below which no record of the other log can follow one that chunk lacks.
func getKnownEnd(chunk *Chunk, size uint64) uint64 {
	switch count := len(chunk.Records); {
	case chunk.Start+uint64(count) == size:
		return math.MaxUint64
	case count == 0:
		return 0
	default:
		return chunk.Records[count-1].Index + 1
	}
}

// CheckTime returns ErrStale if the member's last complete Update is of a slot that was over maxAge old at now. On an
// idle chain that is no fault, so the member then asks f + 1 voters for their certificates.
func (v *Verifier) CheckTime(now time.Time, maxAge time.Duration) error {
	if age := now.Sub(time.UnixMilli(v.position.Time)); age > maxAge {
		return fmt.Errorf("%w: its slot is %v old, limit %v", ErrStale, age, maxAge)
	}
	return nil
}

// IsBehind reports whether certificate, from any voter, shows a slot that the member lacks. Its errors are those of
// Accept.
func (v *Verifier) IsBehind(certificate ledger.Certificate) (bool, error) {
	if certificate.Size <= v.position.SharedSize && !certificate.IsRecovery {
		return false, nil
	}
	err := v.verifyCertificate(certificate)
	return err == nil, classifyError(err)
}
