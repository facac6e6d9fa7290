package custody

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
)

const (
	// NumberLength is the length of an ISO 6346 or ILU number, check digit included.
	NumberLength = 11
	// MaxMarkingLength limits a container identifier that is registered as marked.
	MaxMarkingLength = 24
	// maxRawLength limits an identifier before normalisation, separators included.
	maxRawLength = 128

	categoryLetters = "UJZABDEK"
	asMarkedHint    = "register a non-standard number with as_marked (--as-marked)"
	// packedNumberCount is the number of combinations of 4 letters and 6 digits, which is less than 1<<39.
	packedNumberCount = 26 * 26 * 26 * 26 * serialNumberCount
	serialNumberCount = 1_000_000
	packedNumberBytes = 5
)

// letterValues maps A-Z to ISO 6346 values: from 10, skipping multiples of 11.
var letterValues = [26]int{
	10, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32, 34, 35, 36, 37, 38,
}

// NormalizeMarking returns the state key for a container identifier: upper
// case, without white space, hyphens, slashes and full stops. It checks the
// alphabet and the length only, so it also accepts non-standard markings.
func NormalizeMarking(input string) (string, error) {
	if isMarking(input) {
		return input, nil
	}
	if len(input) > maxRawLength {
		return "", fmt.Errorf("container number has %d bytes, limit is %d", len(input), maxRawLength)
	}
	marking := make([]byte, 0, len(input))
	for _, character := range input {
		switch {
		case character >= 'a' && character <= 'z':
			marking = append(marking, byte(character-'a'+'A'))
		case character >= 'A' && character <= 'Z', character >= '0' && character <= '9':
			marking = append(marking, byte(character))
		case character == '/', character == '.', unicode.In(character, unicode.White_Space, unicode.Dash, unicode.Cf):
		default:
			return "", fmt.Errorf("container number %q contains %q, expected letters A-Z and digits", input, character)
		}
	}
	if len(marking) == 0 {
		return "", errors.New("container number is empty")
	}
	if len(marking) > MaxMarkingLength {
		return "", fmt.Errorf("container number %q has %d characters, limit is %d",
			input, len(marking), MaxMarkingLength)
	}
	return string(marking), nil
}

// ParseNumber normalises input and checks that it is an ISO 6346 or ILU number
// with the correct check digit. It never corrects or truncates a number.
func ParseNumber(input string) (string, error) {
	number, err := NormalizeMarking(input)
	if err != nil {
		return "", err
	}
	if err := checkNumber(number); err != nil {
		return "", err
	}
	return number, nil
}

// ComputeCheckDigit returns the check digit ('0' to '9') for the first ten
// characters of number, which must be upper-case letters and digits.
func ComputeCheckDigit[Text ~string | ~[]byte](number Text) byte {
	sum := 0
	for index := range NumberLength - 1 {
		value := int(number[index] - '0')
		if isLetter(number[index]) {
			value = letterValues[number[index]-'A']
		}
		sum += value << index
	}
	return convertToCheckDigit(sum)
}

func convertToCheckDigit(weightedSum int) byte { return '0' + byte(weightedSum%11%10) }

// checkNumber validates the shape and the check digit of a normalised number.
func checkNumber(number string) error {
	if !hasNumberShape(number) {
		return fmt.Errorf("container number %s is not 4 letters, 6 digits and a check digit; %s", number, asMarkedHint)
	}
	if !strings.Contains(categoryLetters, number[3:4]) {
		return fmt.Errorf("container number %s has category letter %c, expected U, J or Z (ISO 6346) or "+
			"A, B, D, E or K (ILU); %s", number, number[3], asMarkedHint)
	}
	expected := ComputeCheckDigit(number)
	if len(number) < NumberLength {
		return fmt.Errorf("container number %s has no check digit, expected %c", number, expected)
	}
	if actual := number[NumberLength-1]; actual != expected {
		return fmt.Errorf("container number %s has check digit %c, expected %c", number, actual, expected)
	}
	return nil
}

// packNumber returns the four letters and six digits of a normalised number as one integer in mixed base 26 and 10.
// isStandard is false unless checkNumber accepts the number.
func packNumber(number string) (packed uint64, isStandard bool) {
	if len(number) != NumberLength {
		return 0, false
	}
	// One pass also checks the shape and the check digit, because every node does this for every operation.
	var letters, digits uint32
	sum := 0
	for index := range 4 {
		letter := number[index] - 'A'
		if letter >= 26 {
			return 0, false
		}
		letters = letters*26 + uint32(letter)
		sum += letterValues[letter] << index
	}
	for index := 4; index < NumberLength-1; index++ {
		digit := number[index] - '0'
		if digit >= 10 {
			return 0, false
		}
		digits = digits*10 + uint32(digit)
		sum += int(digit) << index
	}
	isStandard = number[NumberLength-1] == convertToCheckDigit(sum) &&
		strings.IndexByte(categoryLetters, number[3]) >= 0
	return uint64(letters)*serialNumberCount + uint64(digits), isStandard
}

// appendUnpackedNumber is the inverse of packNumber. packed must be less than packedNumberCount.
func appendUnpackedNumber(buffer []byte, packed uint64) []byte {
	var number [NumberLength]byte
	letters, digits := uint32(packed/serialNumberCount), uint32(packed%serialNumberCount)
	for index := NumberLength - 2; index >= 4; index-- {
		number[index] = '0' + byte(digits%10)
		digits /= 10
	}
	for index := 3; index >= 0; index-- {
		number[index] = 'A' + byte(letters%26)
		letters /= 26
	}
	number[NumberLength-1] = ComputeCheckDigit(number[:])
	return append(buffer, number[:]...)
}

// hasNumberShape reports whether a normalised number is 4 letters and 6 or 7 digits.
func hasNumberShape(number string) bool {
	if len(number) != NumberLength && len(number) != NumberLength-1 {
		return false
	}
	for index := range len(number) {
		if isLetter(number[index]) != (index < 4) {
			return false
		}
	}
	return true
}

// isMarking reports whether text is a normalised container identifier.
func isMarking(text string) bool {
	if len(text) == 0 || len(text) > MaxMarkingLength {
		return false
	}
	for index := range len(text) {
		if !isLetter(text[index]) && (text[index] < '0' || text[index] > '9') {
			return false
		}
	}
	return true
}

func isLetter(character byte) bool { return character >= 'A' && character <= 'Z' }

// ParseLocation normalises a UN/LOCODE ("nl rtm" becomes "NLRTM") and checks
// its shape. The empty string stays empty.
func ParseLocation(input string) (string, error) {
	if input == "" || isLocation(input) {
		return input, nil
	}
	location := strings.ToUpper(strings.Join(strings.Fields(input), ""))
	if location != "" && !isLocation(location) {
		return "", fmt.Errorf("location %.32q is not a UN/LOCODE: expected 2 letters, then 3 letters or digits 2-9",
			input)
	}
	return location, nil
}

func isLocation(text string) bool {
	if len(text) != 5 {
		return false
	}
	for index := range len(text) {
		if !isLetter(text[index]) && (index < 2 || text[index] < '2' || text[index] > '9') {
			return false
		}
	}
	return true
}
