package multisha

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// checkLengths compares batch with crypto/sha256 on random messages of the given lengths.
func checkLengths(t *testing.T, batch *Batch, lengths []int) {
	random := rand.NewChaCha8([32]byte{byte(len(lengths))})
	expected := [][sha256.Size]byte{{1}}
	for _, length := range lengths {
		added := batch.Add(length)
		_, _ = random.Read(added)
		expected = append(expected, sha256.Sum256(append([]byte(nil), added...)))
	}
	require.Equal(t, expected, AppendDigests([][sha256.Size]byte{{1}}, batch), "lengths %v", lengths)
}

func TestDigestsMatchTheStandardLibrary(t *testing.T) {
	defer func(original bool) { hasVectorSupport = original }(hasVectorSupport)
	for _, hasVectorSupport = range []bool{hasVectorSupport, false} {
		var batch Batch
		random := rand.New(rand.NewPCG(1, 2))
		for maxLength := range (maxBlockCount + 2) * sha256.BlockSize {
			equal, mixed := make([]int, laneCount), make([]int, maxLength%(3*laneCount))
			for index := range equal {
				equal[index] = maxLength
			}
			for index := range mixed {
				mixed[index] = random.IntN(maxLength + 1)
			}
			checkLengths(t, &batch, equal)
			checkLengths(t, &batch, mixed)
		}
	}
}

func FuzzDigests(f *testing.F) {
	f.Add([]byte{0, 11, 12, 13, 255, 200})
	f.Fuzz(func(t *testing.T, input []byte) {
		var lengths []int
		for _, value := range input {
			lengths = append(lengths, 5*int(value))
		}
		checkLengths(t, new(Batch), lengths)
	})
}

func BenchmarkDigests(b *testing.B) {
	const messageCount = 128
	for _, length := range []int{65, 280} {
		data := make([]byte, length)
		b.Run(fmt.Sprintf("batch/%d", length), func(b *testing.B) {
			var batch Batch
			var digests [][sha256.Size]byte
			for index := 0; b.Loop(); index++ {
				if copy(batch.Add(length), data); index%messageCount == 0 {
					digests = AppendDigests(digests[:0], &batch)
				}
			}
		})
		b.Run(fmt.Sprintf("serial/%d", length), func(b *testing.B) {
			for b.Loop() {
				sha256.Sum256(data)
			}
		})
	}
}
