package transport

import (
	"crypto/ed25519"
	"io"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/network/identity"
)

const (
	helloVersion       = 2
	maxHelloBytes      = 32 << 10
	maxSigningKeyCount = 256
	maxRefusalBytes    = 400
	// protocolName is the entry of a hello's versions that covers all wire formats between nodes.
	protocolName = "protocol"
)

// protocolVersions are the wire formats that this release speaks.
var protocolVersions = identity.Range{Min: 5, Max: 5}

// hello opens every connection between nodes. The dialer sends one, and the acceptor answers with its own. A later
// release may append fields, which this one ignores.
//
//	uint8 helloVersion | versions | identity | length-prefixed secret proof | list of length-prefixed signing keys |
//	uvarint term | uvarint session | uvarint uptime in ms | uvarint dial number | length-prefixed service |
//	length-prefixed target | uint8 verdict | length-prefixed refusal | length-prefixed release
type hello struct {
	versions identity.Versions
	// identity.Secret and secretProof are sent only to the sender's own company.
	identity    identity.Identity
	secretProof []byte
	// signingKeys are the keys that a leader may sign with, and term is its leadership term. Only a Link sends them.
	signingKeys []ed25519.PublicKey
	term        uint64
	// session is random for each Mesh and each Link activation, and uptime is the age of the Mesh or Link.
	session uint64
	uptime  time.Duration
	// dialNumber counts the dialer's attempts in its session. A further connection of a link repeats the first one's.
	dialNumber uint64
	// service names a Mesh stream or the class of a link's further connection. It is empty on a first connection.
	service string
	// target is the node or company that the dialer expects at the address.
	target string
	// verdict and refusal are the acceptor's answer.
	verdict verdict
	refusal string
	// release is the version of the sender's program. It is sent only to the sender's own company.
	release string
}

type verdict uint8

const (
	verdictAccepted verdict = iota
	verdictRefused
	// verdictRedundant means that the acceptor is not the target, or has a better connection to the dialer.
	verdictRedundant
	verdictDuplicateNode
	verdictSuperseded
)

func writeHello(destination io.Writer, message hello) error {
	payload := message.versions.Append([]byte{helloVersion})
	payload = message.identity.Append(payload)
	payload = codec.AppendBytes(payload, message.secretProof)
	payload = codec.AppendList(payload, message.signingKeys[:min(len(message.signingKeys), maxSigningKeyCount)],
		func(buffer []byte, key ed25519.PublicKey) []byte { return codec.AppendBytes(buffer, key) })
	payload = codec.AppendUint(payload, message.term)
	payload = codec.AppendUint(payload, message.session)
	payload = codec.AppendUint(payload, uint64(message.uptime.Milliseconds()))
	payload = codec.AppendUint(payload, message.dialNumber)
	payload = codec.AppendString(payload, message.service)
	payload = codec.AppendString(payload, message.target)
	payload = append(payload, byte(message.verdict))
	payload = codec.AppendString(payload, message.refusal[:min(len(message.refusal), maxRefusalBytes)])
	payload = codec.AppendString(payload, message.release)
	_, err := destination.Write(append(appendFrameHeader(nil, controlChannel, len(payload)), payload...))
	return err
}

func readHello(source io.Reader) (hello, error) {
	_, payload, err := (&frameReader{source: source, maxBytes: maxHelloBytes}).readFrame()
	if err != nil {
		return hello{}, err
	}
	reader := codec.NewReader(payload)
	reader.ReadVersion("transport hello", helloVersion)
	message := hello{
		versions:    identity.ReadVersions(reader),
		identity:    identity.Read(reader),
		secretProof: reader.ReadBytes(),
		signingKeys: codec.ReadList(reader, maxSigningKeyCount, func(reader *codec.Reader) ed25519.PublicKey {
			return reader.ReadBytes()
		}),
		term:       reader.ReadUint(),
		session:    reader.ReadUint(),
		uptime:     time.Duration(reader.ReadUint()) * time.Millisecond,
		dialNumber: reader.ReadUint(),
		service:    reader.ReadString(),
		target:     reader.ReadString(),
		verdict:    verdict(reader.ReadUint8()),
		refusal:    string(reader.ReadLimitedBytes(maxRefusalBytes)),
	}
	if reader.Len() > 0 { // A hello without the field must still reach the comparison of the protocol versions.
		message.release = reader.ReadString()
	}
	return message, reader.Err()
}
