package types

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// wordPairSize is the number of bytes in the magnitude of a wordPair.
const wordPairSize = 16

// wordPair is a coefficient whose magnitude fits 128 bits, as that of any numeric(38) does.
// Arithmetic on it needs no big.Int.
type wordPair struct {
	high, low uint64
	// isNegative is false for zero.
	isNegative bool
}

// getWordPair returns the coefficient of n. ok is false if it is too large, or n is NaN.
func (n Numeric) getWordPair() (pair wordPair, ok bool) {
	pair.isNegative = n.coefficient < 0
	if n.magnitude == "" {
		pair.low = uint64(max(n.coefficient, -n.coefficient))
		return pair, !n.IsNaN()
	}
	if len(n.magnitude) < wordPairSize/2 || len(n.magnitude) > wordPairSize {
		return pair, false
	}
	pair.high, pair.low = loadMagnitude(n.magnitude)
	return pair, true
}

// loadMagnitude returns the words of a magnitude of 8 to 16 bytes, which two overlapping loads cover.
func loadMagnitude(magnitude string) (high, low uint64) {
	data := viewBytes(magnitude)
	return binary.BigEndian.Uint64(data) >> (8 * uint(wordPairSize-len(data))), binary.BigEndian.Uint64(data[len(data)-8:])
}

// alignWordPairs returns both coefficients at the greater scale, if they fit.
func alignWordPairs(n, other Numeric) (a, b wordPair, scale int, ok bool) {
	a, aOK := n.getWordPair()
	b, bOK := other.getWordPair()
	switch shift := int(n.scale - other.scale); {
	case !aOK || !bOK || max(shift, -shift) > MaxFixedScale:
		return a, b, 0, false
	case shift < 0:
		a, aOK = a.multiply(uint64(powersOfTen[-shift]))
	case shift > 0:
		b, bOK = b.multiply(uint64(powersOfTen[shift]))
	}
	return a, b, int(max(n.scale, other.scale)), aOK && bOK
}

// multiply multiplies the magnitude.
func (p wordPair) multiply(factor uint64) (product wordPair, ok bool) {
	carry, low := bits.Mul64(p.low, factor)
	overflow, high := bits.Mul64(p.high, factor)
	high, lastCarry := bits.Add64(high, carry, 0)
	return wordPair{high, low, p.isNegative}, overflow|lastCarry == 0
}

// subtractMagnitudes returns |p| - |other| modulo 2^128, and whether that is negative.
func (p wordPair) subtractMagnitudes(other wordPair) wordPair {
	low, borrow := bits.Sub64(p.low, other.low, 0)
	high, borrow := bits.Sub64(p.high, other.high, borrow)
	return wordPair{high, low, borrow != 0}
}

func (p wordPair) compare(other wordPair) int {
	difference := p.subtractMagnitudes(other)
	isLess := difference.isNegative != p.isNegative
	if p.isNegative != other.isNegative {
		isLess = p.isNegative
	} else if difference.high|difference.low == 0 {
		return 0
	}
	if isLess {
		return -1
	}
	return 1
}

func (p wordPair) add(other wordPair) (sum wordPair, ok bool) {
	if p.isNegative == other.isNegative {
		low, carry := bits.Add64(p.low, other.low, 0)
		high, carry := bits.Add64(p.high, other.high, carry)
		return wordPair{high, low, p.isNegative}, carry == 0
	}
	if p.subtractMagnitudes(other).isNegative {
		p, other = other, p
	}
	sum = p.subtractMagnitudes(other)
	sum.isNegative = p.isNegative
	return sum, true
}

// NumericFromWords returns (high<<64 + low) / 10^scale. scale must not be negative.
func NumericFromWords(high, low uint64, scale int) Numeric {
	return wordPair{high: high, low: low}.toNumeric(scale)
}

// toNumeric accepts a negative zero.
func (p wordPair) toNumeric(scale int) Numeric {
	if coefficient, isFixed := p.getFixed(); isFixed {
		return NumericFromFixed(coefficient, scale)
	}
	return p.storeMagnitude(new([wordPairSize]byte), scale)
}

// getFixed returns p as an int64, if it fits.
func (p wordPair) getFixed() (coefficient int64, isFixed bool) {
	if p.isNegative {
		return -int64(p.low), p.high == 0 && p.low <= -math.MinInt64
	}
	return int64(p.low), p.high == 0 && p.low <= math.MaxInt64
}

// storeMagnitude returns p, which does not fit an int64, as a Numeric that owns buffer.
func (p wordPair) storeMagnitude(buffer *[wordPairSize]byte, scale int) Numeric {
	binary.BigEndian.PutUint64(buffer[:], p.high)
	binary.BigEndian.PutUint64(buffer[8:], p.low)
	sign := int64(1)
	if p.isNegative {
		sign = -1
	}
	return Numeric{coefficient: sign, magnitude: viewString(buffer[bits.LeadingZeros64(p.high)/8:]), scale: int32(scale)}
}

// multiplyWordPairs returns the product of the coefficients, if one fits 64 bits and the product 128.
func multiplyWordPairs(n, other Numeric) (product wordPair, ok bool) {
	a, aOK := n.getWordPair()
	b, bOK := other.getWordPair()
	if b.high != 0 {
		a, b = b, a
	}
	product, ok = a.multiply(b.low)
	product.isNegative = a.isNegative != b.isNegative
	return product, ok && aOK && bOK && b.high == 0
}
