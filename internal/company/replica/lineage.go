package replica

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/ledger"
)

// The generation and the first record version of a lineage follow the time of its opening entry, so that they exceed
// those of a lost history. Random bits keep them apart from those if a clock is wrong. See journal/lineages.md.
const (
	// lineageEpoch is 2026-01-01T00:00:00Z in Unix milliseconds.
	lineageEpoch = 1_767_225_600_000
	// maxLineageSeconds, 100 years, caps the time since lineageEpoch, so that no clock causes an overflow.
	maxLineageSeconds = 3_155_760_000

	generationsPerMillisecond = 1 << 21
	maxVersionsPerSecond      = 1_000_000
	// versionLimit is the first integer whose successor is not exact in an IEEE 754 double.
	versionLimit = 1 << 53
	// maxExactGeneration is the last numbered generation whose versions are all below versionLimit.
	maxExactGeneration = versionLimit / ledger.GenerationStride
)

// randomRange says how many random bits are added to a number that follows the clock, or else its predecessor.
// clockBits cover 16 ms, which is less than any rollback takes.
type randomRange struct{ clockBits, predecessorBits int }

var (
	generationRange = randomRange{clockBits: 25, predecessorBits: 32}
	versionRange    = randomRange{clockBits: 14, predecessorBits: 20}
)

// drawNumber returns a number that is at least clockValue and minimum.
func (r randomRange) drawNumber(clockValue, minimum, random uint64) uint64 {
	if clockValue >= minimum {
		return clockValue + random%(1<<r.clockBits)
	}
	return minimum + random%(1<<r.predecessorBits)
}

// getClockVersion returns the record version that base has reached, milliseconds after lineageEpoch. The rate leaves
// half of the versions between base and versionLimit to the entries.
func getClockVersion(base, milliseconds uint64) uint64 {
	rate := uint64(maxVersionsPerSecond)
	if base < versionLimit {
		rate = min(rate, (versionLimit-base)/(2*maxLineageSeconds))
	}
	return base + rate*milliseconds/1000
}

// HasLineages reports whether the private entries are in lineages that a ledger.KindLineage has opened.
func (r Rules) HasLineages() bool { return r.Version >= ruleVersion5 }

// DrawNonce returns a random value for Stamp.Nonce.
func DrawNonce() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return binary.BigEndian.Uint64(random[:]) | 1
}

// LineageSeed is the input of the lineage that a restore opens.
type LineageSeed struct {
	Nonce uint64
	Time  time.Time
	// MinGeneration, unless 0, raises the record versions to at least those of that numbered generation. It does not
	// affect a chain that has left the numbered ones, whose versions would otherwise fall at a restore with a lower value.
	MinGeneration uint64
}

// NewLineageSeed returns a seed with a random nonce and the present time.
func NewLineageSeed(minGeneration uint64) LineageSeed {
	return LineageSeed{Nonce: DrawNonce(), Time: time.Now(), MinGeneration: minGeneration}
}

// stampID identifies one log entry among all that any leader has proposed.
type stampID struct{ nonce, sequence uint64 }

func appendStampID(buffer []byte, id stampID) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, id.nonce), id.sequence)
}

func readStampID(reader *codec.Reader) stampID { return stampID{reader.ReadUint(), reader.ReadUint()} }

// lineageState is the part of the metadata that names the private entries.
type lineageState struct {
	lineages ledger.Lineages
	// lastStamp is that of the last log entry with a nonce, or of a later opening outside the log.
	lastStamp stampID
	// versionBase is the record version of the clock at lineageEpoch.
	versionBase uint64
}

// addOpening takes the entry at index, a ledger.KindOpening or a ledger.KindLineage.
func (s *lineageState) addOpening(index uint64, entry *ledger.Entry) {
	s.lineages = s.lineages.AppendOpening(index, entry)
	if entry.Kind == ledger.KindOpening {
		s.versionBase = s.lineages.GetLast().FirstVersion - index
	}
}

// followStamp opens a lineage unless stamp directly follows the last one. The entries of a lineage thus stem from
// consecutive proposals of one leader, and are the same in every history that has them.
func (r *Replica) followStamp(stamp stampMilliseconds) {
	if stamp.id != (stampID{r.lastStamp.nonce, r.lastStamp.sequence + 1}) {
		r.openLineage(stamp.id, stamp.time, false)
	}
	r.lastStamp = stamp.id
}

func (r *Replica) openRestoredLineage(seed LineageSeed) {
	if r.lineages.GetLast().IsNumbered() && seed.MinGeneration > 0 {
		r.versionBase = max(r.versionBase, (min(seed.MinGeneration, maxExactGeneration)-1)*ledger.GenerationStride)
	}
	r.generationStarts = append(r.generationStarts, r.writer.Chain.GetSize())
	r.openLineage(stampID{nonce: seed.Nonce}, seed.Time.UnixMilli(), true)
}

// openLineage appends an opening entry. Its hash covers lastStamp as well as the root, because a log entry that appends
// no private entry can still change the outcome of later ones.
func (r *Replica) openLineage(id stampID, unixMilli int64, isRestore bool) {
	root, last := r.writer.Chain.GetRoot(), r.lineages.GetLast()
	hash := sha256.Sum256(appendStampID(appendStampID(append([]byte("nerova lineage v1"), root[:]...), r.lastStamp), id))
	milliseconds := uint64(min(max(unixMilli, lineageEpoch)-lineageEpoch, 1000*maxLineageSeconds))
	r.lastStamp = id
	r.mixHash(hash)
	r.appendOpening(&ledger.Entry{
		Kind: ledger.KindLineage, Time: unixMilli, IsRestore: isRestore,
		Generation: generationRange.drawNumber(milliseconds*generationsPerMillisecond,
			last.Generation+ledger.MaxNumberedGeneration, binary.BigEndian.Uint64(hash[:])),
		FirstVersion: versionRange.drawNumber(getClockVersion(r.versionBase, milliseconds),
			last.GetVersion(r.writer.Chain.GetSize()), binary.BigEndian.Uint64(hash[8:])),
	})
}

func (r *Replica) appendOpening(entry *ledger.Entry) {
	r.addOpening(r.writer.Chain.GetSize(), entry)
	r.writer.Executor.SetLineages(r.lineages)
	r.appendPrivateEntry(entry)
}

// newNumberedLineages returns the state of a chain that has only the numbered generations at starts.
func newNumberedLineages(starts []uint64) (state lineageState) {
	for offset, start := range starts {
		state.addOpening(start, &ledger.Entry{Kind: ledger.KindOpening, Generation: uint64(offset) + 1})
	}
	return state
}

// appendLineageState appends lastStamp, versionBase and the list. Each number in the list is the difference from the
// previous lineage.
func appendLineageState(buffer []byte, state *lineageState) []byte {
	buffer = codec.AppendUint(appendStampID(buffer, state.lastStamp), state.versionBase)
	var previous ledger.Lineage
	return codec.AppendList(buffer, state.lineages, func(buffer []byte, next ledger.Lineage) []byte {
		buffer = codec.AppendUint(codec.AppendUint(buffer, next.Generation-previous.Generation), next.Start-previous.Start)
		buffer = codec.AppendBool(codec.AppendUint(buffer, next.FirstVersion-previous.FirstVersion), next.IsRestore)
		previous = next
		return buffer
	})
}

func readLineageState(reader *codec.Reader) lineageState {
	state := lineageState{lastStamp: readStampID(reader), versionBase: reader.ReadUint()}
	var last ledger.Lineage
	state.lineages = codec.ReadList(reader, math.MaxInt, func(reader *codec.Reader) ledger.Lineage {
		last = ledger.Lineage{
			Generation: last.Generation + reader.ReadUint(), Start: last.Start + reader.ReadUint(),
			FirstVersion: last.FirstVersion + reader.ReadUint(), IsRestore: reader.ReadBool(),
		}
		return last
	})
	return state
}
