package types

import "math/bits"

// magnitudeChunkSize bounds the memory that one retained result of a batch keeps alive.
const magnitudeChunkSize = 256 * wordPairSize

// magnitudeArena is the unused part of an allocation that the magnitudes of several results share.
type magnitudeArena []byte

// allocateBuffer returns the memory for one of at most remainingCount further magnitudes.
func (a *magnitudeArena) allocateBuffer(remainingCount int) *[wordPairSize]byte {
	if len(*a) < wordPairSize {
		*a = make([]byte, min(remainingCount*wordPairSize, magnitudeChunkSize))
	}
	buffer := (*[wordPairSize]byte)(*a)
	*a = (*a)[wordPairSize:]
	return buffer
}

// NumericOperator is an exact operation of CombineNumerics.
type NumericOperator uint8

// The operators equal Numeric.Add, Numeric.Subtract and Numeric.Multiply.
const (
	NumericAdd NumericOperator = iota
	NumericSubtract
	NumericMultiply
)

// CombineNumerics sets results[i] to left[i] operator right[i], without an allocation per value. NULL counts
// as 0. It returns false, and leaves results arbitrary, if a value is NaN, a magnitude exceeds 128 bits,
// or the scales of two terms differ by more than MaxFixedScale.
func CombineNumerics(operator NumericOperator, results, left, right []Datum) bool {
	var arena magnitudeArena
	left, right = left[:len(results)], right[:len(results)]
	for i := range results {
		n, other := left[i].Numeric(), right[i].Numeric()
		var result wordPair
		scale, ok := int(n.scale+other.scale), false
		if operator == NumericMultiply {
			result, ok = multiplyWordPairs(n, other)
		} else if a, b, alignedScale, isAligned := alignWordPairs(n, other); isAligned {
			b.isNegative = b.isNegative != (operator == NumericSubtract)
			result, ok = a.add(b)
			scale = alignedScale
		}
		if !ok || scale > MaxNumericScale {
			return false
		}
		if coefficient, isFixed := result.getFixed(); isFixed {
			results[i] = NewNumeric(NumericFromFixed(coefficient, scale))
		} else {
			results[i] = NewNumeric(result.storeMagnitude(arena.allocateBuffer(len(results)-i), scale))
		}
	}
	return true
}

// SplitNumerics sets high[i]<<64 + low[i] to the coefficient of values[i]. It returns false, and leaves
// both arbitrary, if a value is NaN, has another scale, or has a magnitude of more than 120 bits.
func SplitNumerics(high []int64, low []uint64, values []Datum, scale int) bool {
	high, low = high[:len(values)], low[:len(values)]
	for i := range values {
		value := &values[i]
		// sign is all ones for a negative value.
		sign := uint64(value.bits >> 63)
		switch length := len(value.text); {
		case int(value.small) != scale:
			return false
		case length == 0:
			high[i], low[i] = int64(sign), uint64(value.bits)
		case length < wordPairSize/2 || length >= wordPairSize:
			return false
		default:
			highWord, lowWord := loadMagnitude(value.text)
			lowWord, borrow := bits.Sub64(lowWord^sign, sign, 0)
			high[i], low[i] = int64((highWord^sign)-sign-borrow), lowWord
		}
	}
	return true
}
