package replica

import (
	"cmp"
	"fmt"
	"math"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// The metadata's version also covers the layout of the log lane's rows. Version 2 appends fields to
// version 1, and adds tables. Version 3 appends the requestCounts. It is used from ruleVersion3 on, which shows that
// every node can open a copy with it. Version 4 likewise appends the deferredRequests and the withheldSenders from
// ruleVersion4 on, and version 5 the lineageState, the Restore and the restoredWrites from ruleVersion5 on.
// Version 6 appends the Skip, and is used only after one. Version 7 is used from ruleVersion6 on. It puts a bool before
// the Skip, which is optional, and appends the count of the refusal rows, the refusals in the outbox and the
// requestJournal. Version 8 appends the senders of the outbox and the coldState, from ruleVersion7 on.
const (
	metadataVersion1 = 1
	metadataVersion2 = 2
	metadataVersion3 = 3
	metadataVersion4 = 4
	metadataVersion5 = 5
	metadataVersion6 = 6
	metadataVersion7 = 7
	metadataVersion8 = 8
)

// First bytes of the log lane's store keys. Package execution owns 'p' there, and 'l' and 's' in the shared lane.
const (
	tableDatedRequests   byte = 'd'
	tableRefusals        byte = 'f'
	tableRetiredKeys     byte = 'k'
	tableUndatedRequests byte = 'n'
	tableSpooledBlocks   byte = 'w'
	// Only rule version 1 adds rows to these.
	tableNamedRequests byte = 'r'
	tableUUIDRequests  byte = 'u'
	tableExpiry        byte = 'x'
)

// metadata is the log lane's state that is small or short-lived. It lives in
// memory, and is stored whole with each flush.
type metadata struct {
	appliedIndex uint64
	rules        Rules
	digest       uint64
	lineageState
	// generationStarts is Progress.GenerationStarts.
	generationStarts []uint64
	requests         requestTable
	outbox           outbox
	deferred         deferredRequests
	refusals         refusalTable
	refusalRowCount  uint64
	cold             coldState
	withheldSenders  withheldSenders
	restore          Restore
	restoredWrites   restoredWrites
	unknownBatches   []UnknownBatch
	agent            *agentlog.State
	// keyring is that of the agent's epoch.
	keyring *consortium.Keyring

	blocks blockQueue
	// marked is the position of the last marker, and wovenSize the shared size in the last weave entry.
	marked    sharedlane.Position
	wovenSize uint64
	rewinds   ledger.Rewinds
	// skip is the last one, or nil.
	skip *Skip
	// uncertified holds the marked checkpoints after certificate.
	uncertified       []ledger.Checkpoint
	certificate       ledger.Certificate
	epochCertificates []ledger.Certificate
	// unmarkedCertificates holds the certificates of slots after marked.
	unmarkedCertificates []ledger.Certificate
}

// storedMetadata is the log lane's part of a flush.
type storedMetadata struct {
	metadata
	// unmarked holds the slots after marked that the shared lane's flush covers.
	unmarked []*sharedlane.Summary
	// hasRequestCounts is false before metadataVersion3.
	hasRequestCounts bool
	// participantFiles lists the tables that the configurations lack until they are loaded.
	participantFiles sharedlane.ParticipantFiles
}

// encodeMetadata adds the participant tables of its result to files.
func (r *Replica) encodeMetadata(files *sharedlane.ParticipantFiles) []byte {
	buffer := codec.AppendString(append([]byte{metadataVersion2}, r.id[:]...), r.options.Company)
	buffer = codec.AppendList(codec.AppendUint(buffer, r.appliedIndex), r.generationStarts, codec.AppendUint)
	buffer = appendExpiryQueue(codec.AppendUint(buffer, r.wovenSize), &r.requests.version1)

	var nextConfig *consortium.Config
	if r.endsEpoch(&r.marked) {
		nextConfig = r.marked.Config
	}
	buffer = files.AppendConfig(files.AppendConfig(buffer, r.keyring.Config), nextConfig)
	buffer = ledger.AppendCheckpoint(codec.AppendInt(buffer, r.marked.Time), r.marked.Checkpoint)
	buffer = codec.AppendList(buffer, r.uncertified, ledger.AppendCheckpoint)
	buffer = ledger.AppendCertificate(buffer, r.certificate)
	buffer = codec.AppendList(buffer, r.epochCertificates, ledger.AppendCertificate)
	buffer = codec.AppendMap(buffer, r.marked.LastBatchNumbers, codec.AppendUint)
	buffer = agentlog.AppendState(appendOutbox(buffer, &r.outbox), r.agent)

	var unmarked []*sharedlane.Summary
	for _, slot := range r.shared.unmarked {
		if slot.Checkpoint.Slot <= r.shared.flushedSlot {
			unmarked = append(unmarked, slot.Summary)
		}
	}
	buffer = codec.AppendUint(appendRules(buffer, r.rules), r.digest)
	buffer = appendBlockQueue(appendExpiryClock(buffer, &r.requests.clock), &r.blocks)
	buffer = codec.AppendList(buffer, r.unmarkedCertificates, ledger.AppendCertificate)
	buffer = codec.AppendList(buffer, r.unknownBatches, appendUnknownBatch)
	buffer = codec.AppendMap(buffer, r.outbox.linked, appendLinkedWrites)
	buffer = codec.AppendList(buffer, unmarked, sharedlane.AppendSummary)
	if r.rules.Version >= ruleVersion3 {
		buffer[0] = metadataVersion3
		buffer = appendRequestCounts(buffer, &r.requests.counts)
	}
	if r.rules.Version >= ruleVersion4 {
		buffer[0] = metadataVersion4
		buffer = appendDeferredRequests(buffer, &r.deferred)
		buffer = appendWithheldSenders(buffer, &r.withheldSenders)
	}
	if r.rules.Version >= ruleVersion5 {
		buffer[0] = metadataVersion5
		buffer = ledger.AppendRewinds(appendLineageState(buffer, &r.lineageState), r.rewinds)
		buffer = appendRestoredWrites(appendRestore(buffer, r.restore), &r.restoredWrites)
		buffer = appendRefusalTable(buffer, &r.refusals)
	}
	if r.rules.Version >= ruleVersion6 {
		buffer = codec.AppendBool(buffer, r.skip != nil)
	}
	if r.skip != nil {
		buffer[0] = metadataVersion6
		buffer = appendSkip(buffer, r.skip, files)
	}
	if r.rules.Version >= ruleVersion6 {
		buffer[0] = metadataVersion7
		buffer = r.outbox.appendRefusals(codec.AppendUint(buffer, r.refusalRowCount))
		buffer = appendRequestJournal(buffer, &r.requests.journal)
	}
	if r.rules.Version >= ruleVersion7 {
		buffer[0] = metadataVersion8
		buffer = appendColdState(r.outbox.appendSenders(buffer), &r.cold)
	}
	return buffer
}

func (r *Replica) decodeMetadata(data []byte) (*storedMetadata, error) {
	reader, stored := codec.NewReader(data), &storedMetadata{}
	version := min(max(data[0], metadataVersion1), metadataVersion8)
	reader.ReadVersion("replica metadata", version)
	var id consortium.ID
	reader.ReadInto(id[:])
	if company := reader.ReadString(); reader.Err() == nil && (id != r.id || company != r.options.Company) {
		return nil, fmt.Errorf("stored data belongs to company %s of consortium %s, "+
			"but the node is configured for company %s of consortium %s", company, id, r.options.Company, r.id)
	}
	config := stored.readVersion1Fields(reader, r.options.Company)
	if version >= metadataVersion2 {
		stored.readVersion2Fields(reader)
	}
	if version >= metadataVersion3 {
		stored.requests.counts, stored.hasRequestCounts = readRequestCounts(reader), true
	}
	if version >= metadataVersion4 {
		stored.deferred = readDeferredRequests(reader)
		stored.withheldSenders = readWithheldSenders(reader)
	}
	if version >= metadataVersion5 {
		stored.lineageState, stored.rewinds = readLineageState(reader), ledger.ReadRewinds(reader)
		stored.restore, stored.restoredWrites = readRestore(reader), readRestoredWrites(reader)
		stored.refusals = readRefusalTable(reader)
	}
	if version == metadataVersion6 || version >= metadataVersion7 && reader.ReadBool() {
		stored.skip = readSkip(reader, &stored.participantFiles)
	}
	if version >= metadataVersion7 {
		stored.refusalRowCount = reader.ReadUint()
		stored.outbox.readRefusals(reader)
		stored.requests.journal = readRequestJournal(reader)
	}
	if version >= metadataVersion8 {
		stored.outbox.readSenders(reader)
		stored.cold = readColdState(reader)
	}
	err := reader.Finish()
	if err != nil {
		return nil, fmt.Errorf("replica metadata: %w", err)
	}
	stored.keyring, err = consortium.NewKeyring(r.id, config)
	return stored, err
}

// GetFlushedIndex returns the applied index of a replica that opens the flush with manifest, or 0 if it cannot.
func GetFlushedIndex(manifest *storage.Manifest) uint64 {
	reader, stored := codec.NewReader(manifest.Metadata[storage.PrivateChain]), &storedMetadata{}
	reader.ReadUint8() // the version
	reader.ReadInto(new(consortium.ID)[:])
	company := reader.ReadString()
	stored.readVersion1Fields(reader, company)
	if reader.Err() != nil {
		return 0
	}
	return stored.appliedIndex
}

// readVersion1Fields returns the configuration of the agent's epoch.
func (m *storedMetadata) readVersion1Fields(reader *codec.Reader, company string) *consortium.Config {
	m.appliedIndex = reader.ReadUint()
	m.generationStarts = codec.ReadList(reader, math.MaxInt, (*codec.Reader).ReadUint)
	m.wovenSize = reader.ReadUint()
	m.requests.version1 = readExpiryQueue(reader)

	config := m.participantFiles.ReadConfig(reader)
	if config == nil {
		reader.Fail("configuration is missing")
	}
	m.marked = sharedlane.Position{
		Config: cmp.Or(m.participantFiles.ReadConfig(reader), config), Time: reader.ReadInt(),
		Checkpoint: ledger.ReadCheckpoint(reader),
	}
	m.uncertified = codec.ReadList(reader, agentlog.MaxUncertifiedCount, ledger.ReadCheckpoint)
	m.certificate = ledger.ReadCertificate(reader)
	m.epochCertificates = codec.ReadList(reader, math.MaxInt, ledger.ReadCertificate)
	m.marked.LastBatchNumbers = codec.ReadMap(reader, (*codec.Reader).ReadUint)
	m.outbox = readOutbox(reader, m.marked.LastBatchNumbers.GetNumber(company, ledger.ControlSequence))
	m.agent = agentlog.ReadState(reader)

	m.rules, m.lineageState = Rules{Version: ruleVersion1}, newNumberedLineages(m.generationStarts)
	m.blocks = blockQueue{lastSlot: m.marked.Checkpoint.Slot}
	return config
}

func (m *storedMetadata) readVersion2Fields(reader *codec.Reader) {
	m.rules = readRules(reader)
	m.digest = reader.ReadUint()
	m.requests.usesBuckets = m.rules.Version >= ruleVersion2
	m.requests.clock = readExpiryClock(reader)
	m.blocks = readBlockQueue(reader)
	m.unmarkedCertificates = codec.ReadList(reader, math.MaxInt, ledger.ReadCertificate)
	m.unknownBatches = codec.ReadList(reader, math.MaxInt, readUnknownBatch)
	for key, writes := range codec.ReadMap(reader, readLinkedWrites) {
		m.outbox.addLinkedWrites(RequestKey(key), writes)
	}
	m.unmarked = codec.ReadList(reader, math.MaxInt, sharedlane.ReadSummary)
}

// decodeSharedPosition returns the position in the shared lane's metadata, or nil if it has none. Until its
// first flush, the lane of a 0.1.0 data directory has that release's metadata. The migration thus writes
// nothing of its own.
func (r *Replica) decodeSharedPosition(data []byte, files *sharedlane.ParticipantFiles) (*sharedlane.Position, error) {
	if len(data) == 0 {
		return nil, nil
	}
	if data[0] != metadataVersion1 {
		return sharedlane.DecodeMetadata(data, files)
	}
	stored, err := r.decodeMetadata(data)
	if err != nil {
		return nil, err
	}
	return &stored.marked, nil
}
