package custody

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzSealedDetails encrypts any bytes under a valid tag, as their sender can.
func FuzzSealedDetails(f *testing.F) {
	operation := Operation{Kind: KindMovement, Container: number}
	operation.Envelope = Envelope{KeyReference: KeyReference{KeyIndex: 1}, HasOutsideParty: true}
	f.Add(appendDetails(nil, &fullEvent))
	f.Fuzz(func(t *testing.T, details []byte) {
		payload, err := operation.Encode()
		require.NoError(t, err)
		padded := make([]byte, min(len(details)/paddingBytes*paddingBytes+paddingBytes, maxDetailsBytes))
		copy(padded, details)
		payload = appendSealedDetails(payload, &GroupKey{}, Sender{}, payload, padded)
		decoded, err := DecodeOperation(payload)
		require.NoError(t, err)
		if decoded.Open(Sender{}, new(decoded.Envelope.DeriveEntryKey(Sender{}, &GroupKey{}))) == nil {
			_, err := Operation{Kind: KindMovement, Container: number, Event: decoded.Event}.Encode()
			require.NoError(t, err)
		}
	})
}
