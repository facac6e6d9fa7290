package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
)

const (
	ownerCodesPerNamespace = 64
	prefixLength           = 4
	serialCount            = 1_000_000
	// scatterPrime exceeds every key and container count, so multiplying by it permutes the ranks.
	scatterPrime = 2_654_435_761
	// scatterMultiplier is odd, so multiplying by it permutes the 64-bit integers.
	scatterMultiplier = 0x9e3779b97f4a7c15
	// bookingBytes is the size of a booking with empty notes.
	bookingBytes = 147
	// notesSigma is the log-normal spread of the notes' length: one in a
	// thousand is over 24 times the mean.
	notesSigma = 1.3
)

// Locations lists the UN/LOCODEs in generated data.
var Locations = [16]string{
	"NLRTM", "BEANR", "DEHAM", "CNSHA", "CNNGB", "SGSIN", "KRPUS", "AEJEA", "USLAX", "USNYC", "BRSSZ", "INNSA", "MYPKG",
	"ESVLC", "GBFXT", "JPTYO",
}

var (
	equipmentTypes = [4]string{"22G1", "42G1", "45G1", "45R1"}
	noteWords      = strings.Fields(`
		cargo pallets cartons drums frozen dry keep upright deliver before after gate terminal customs broker invoice
		prepaid collect consignee notify shipper release original draft amended vessel voyage rolled priority reefer
		hazardous class stow below deck weight verified contact desk reference order season textiles machinery parts
		furniture coffee resin paper tiles`)
)

// dataset names the keys and containers of one Config, and generates values.
type dataset struct {
	config    *Config
	keyPrefix string
	// text is what notes are cut from.
	text []byte
}

func newDataset(config *Config) *dataset {
	data := &dataset{config: config, keyPrefix: fmt.Sprintf("bench%d/booking/", config.Namespace)}
	random := rand.New(rand.NewPCG(config.Seed, math.MaxUint64))
	for len(data.text) < 4*MaxValueBytes {
		if random.IntN(4) == 0 {
			data.text = strconv.AppendUint(data.text, random.Uint64N(100_000), 10)
		} else {
			data.text = append(data.text, noteWords[random.IntN(len(noteWords))]...)
		}
		data.text = append(data.text, ' ')
	}
	return data
}

// scatterRank maps a rank to an identifier below count, so that the popular
// ones are neither adjacent nor the same under another seed.
func (d *dataset) scatterRank(rank int32, count int) uint64 {
	return (uint64(rank)*scatterPrime + d.config.Seed%uint64(count)) % uint64(count)
}

// formatKey returns the key with serial, which is its rank in the standard mix.
func (d *dataset) formatKey(serial uint64) string {
	var buffer [40]byte
	key := append(buffer[:0], d.keyPrefix...)
	if d.config.isAged() {
		// Each step is a bijection, so distinct serials give distinct keys.
		mixed := serial * scatterMultiplier
		return string(strconv.AppendUint(key, (mixed^mixed>>32)*scatterMultiplier, 36))
	}
	return string(strconv.AppendUint(key, d.scatterRank(int32(serial), d.config.KeyCount), 10))
}

// formatContainer returns a valid ISO 6346 number whose owner code starts with X, Y or Z.
func (d *dataset) formatContainer(rank int32) string {
	identifier := d.scatterRank(rank, d.config.ContainerCount)
	ownerCode, serial := identifier/serialCount, identifier
	if d.config.isAged() {
		ownerCode, serial = identifier%ownerCodesPerNamespace, identifier/ownerCodesPerNamespace
	}
	var buffer [custody.NumberLength]byte
	number := appendDigits(d.appendPrefix(buffer[:0], ownerCode), serial, 6)
	return string(append(number, custody.ComputeCheckDigit(number)))
}

// appendPrefix appends the letters of the namespace's ownerCode, and the category.
func (d *dataset) appendPrefix(buffer []byte, ownerCode uint64) []byte {
	owner := uint64(d.config.Namespace)*ownerCodesPerNamespace + ownerCode
	return append(buffer, byte('X'+owner/676), byte('A'+owner/26%26), byte('A'+owner%26), d.getCategory())
}

// getCategory returns the fourth letter of the container numbers. It differs between the mixes, so that on one ledger
// neither meets the reserved prefixes or the event times of the other.
func (d *dataset) getCategory() byte {
	if d.config.isAged() {
		return 'J'
	}
	return 'U'
}

// isInNamespace reports whether request names one of the dataset's keys or containers.
func (d *dataset) isInNamespace(request *Request) bool {
	key := request.Key
	if request.Kind == KindPut {
		return strings.HasPrefix(key, d.keyPrefix)
	}
	return len(key) == custody.NumberLength && key[0] >= 'X' && key[3] == d.getCategory() &&
		(int(key[0]-'X')*676+int(key[1]-'A')*26+int(key[2]-'A'))/ownerCodesPerNamespace == d.config.Namespace
}

// appendDigits appends the last count decimal digits of value.
func appendDigits(buffer []byte, value uint64, count int) []byte {
	buffer = append(buffer, "0000000000000000000"[:count]...)
	for index := len(buffer) - 1; index >= len(buffer)-count; index, value = index-1, value/10 {
		buffer[index] += byte(value % 10)
	}
	return buffer
}

// generateValue returns a JSON booking whose size has the mean Config.ValueBytes.
// Below bookingBytes it returns a JSON string of exactly that size. It uses
// the capacity of buffer, which is empty.
func (d *dataset) generateValue(buffer []byte, random *rand.Rand) []byte {
	size := d.config.ValueBytes
	if size <= 2 {
		return appendDigits(append(buffer, '1'), random.Uint64(), size-1)
	}
	if size < bookingBytes {
		return append(d.appendText(append(slices.Grow(buffer, size), '"'), random, size-2), '"')
	}
	notesLength := float64(size-bookingBytes) * math.Exp(notesSigma*random.NormFloat64()-notesSigma*notesSigma/2)
	size = bookingBytes + int(min(notesLength+0.5, MaxValueBytes-bookingBytes))
	numbers, choices := random.Uint64(), random.Uint64()
	value := appendDigits(append(slices.Grow(buffer, size), `{"booking":"NRV-`...), numbers, 8)
	value = appendDigits(append(value, `","shipper":"S`...), numbers>>27, 5)
	value = append(append(value, `","from":"`...), Locations[choices&15]...)
	value = append(append(value, `","to":"`...), Locations[choices>>4&15]...)
	value = append(append(value, `","type":"`...), equipmentTypes[choices>>8&3]...)
	value = appendDigits(append(value, `","kg":`...), 10_000+choices>>10%20_000, 5)
	value = appendDigits(append(value, `,"usd":`...), 1000+choices>>26%9000, 4)
	value = appendDigits(append(value, `,"etd":"2027-`...), 1+numbers>>44%12, 2)
	value = appendDigits(append(value, '-'), 1+choices>>42%28, 2)
	value = d.appendText(append(value, `","v":1,"notes":"`...), random, size-bookingBytes)
	return append(value, `"}`...)
}

func (d *dataset) appendText(buffer []byte, random *rand.Rand, length int) []byte {
	offset := random.IntN(len(d.text) - length)
	return append(buffer, d.text[offset:offset+length]...)
}
