package segment

import (
	"math"
	"math/bits"
	"slices"
)

// predictionKind says what the integers of a compressed column are the differences from.
type predictionKind uint8

const (
	predictNothing predictionKind = iota
	// predictPrevious suits sorted keys and runs.
	predictPrevious
	// predictFromColumn suits an ID that grows with a time, or a fee that is a share of an amount.
	predictFromColumn
)

const (
	predictionSampleSize = 64
	// maxReferenceDistance bounds the number of earlier columns that are tried as references.
	maxReferenceDistance = 8
	// minPreviousGain and minReferenceGain are the bits per row that a prediction must save. A read
	// of a column also reads its reference.
	minPreviousGain, minReferenceGain = 1, 8
)

// prediction applies to each block by itself. With predictFromColumn, it is slope * (reference value - origin).
type prediction struct {
	Kind      predictionKind
	Reference uint16
	Origin    int64
	Slope     float64
}

// predictValue is the same on every processor: it is one multiplication, and fitLine keeps its result in range.
func (p *prediction) predictValue(reference int64) int64 {
	return int64(p.Slope * float64(reference-p.Origin))
}

// subtractFrom replaces values with their residuals. Differences may wrap around.
func (p *prediction) subtractFrom(values, references []int64) {
	switch p.Kind {
	case predictPrevious:
		// The first value is its own prediction.
		previous := values[0]
		for i, value := range values {
			values[i], previous = value-previous, value
		}
	case predictFromColumn:
		for i, reference := range references[:len(values)] {
			values[i] -= p.predictValue(reference)
		}
	}
}

// addTo reverses subtractFrom.
func (p *prediction) addTo(residuals, references []int64, firstValue int64) {
	switch p.Kind {
	case predictPrevious:
		value := firstValue
		for i, residual := range residuals {
			value += residual
			residuals[i] = value
		}
	case predictFromColumn:
		for i, reference := range references[:len(residuals)] {
			residuals[i] += p.predictValue(reference)
		}
	}
}

type sample [predictionSampleSize]int64

// takeSample returns the packed integers of evenly spaced rows, each offset rows after the start of its interval.
func (c loadedColumn) takeSample(rowCount, offset int) (values sample) {
	for i := range values {
		values[i] = c.getInteger(i*(rowCount/predictionSampleSize) + offset)
	}
	return values
}

// estimateBits returns about the mean number of bits that a value takes after entropy coding.
func (s sample) estimateBits() float64 {
	slices.Sort(s[:])
	bitCount := 0
	for _, value := range s {
		distance := value - s[len(s)/2]
		bitCount += bits.Len64(uint64(distance<<1 ^ distance>>63))
	}
	return float64(bitCount) / predictionSampleSize
}

// choosePrediction returns the best prediction of the last of columns, judged by a sample, and about the bits that a residual then takes.
func choosePrediction(columns []loadedColumn, rowCount int) (best prediction, bestBits float64) {
	ordinal := len(columns) - 1
	values, differences := columns[ordinal].takeSample(rowCount, 0), columns[ordinal].takeSample(rowCount, 1)
	for i, value := range values {
		differences[i] -= value
	}
	best, bestBits = prediction{Kind: predictNothing}, values.estimateBits()
	if bitCount := differences.estimateBits(); bitCount <= bestBits-minPreviousGain {
		best.Kind, bestBits = predictPrevious, bitCount
	}
	requiredBits := bestBits - minReferenceGain
	for reference := max(ordinal-maxReferenceDistance, 0); reference < ordinal && requiredBits > 0; reference++ {
		if columns[reference].encoding != encodingInteger {
			continue
		}
		references, residuals := columns[reference].takeSample(rowCount, 0), values
		if candidate, isValid := fitLine(&values, &references, columns[reference].blocks); isValid {
			candidate.subtractFrom(residuals[:], references[:])
			if bitCount := residuals.estimateBits(); bitCount < requiredBits {
				best, best.Reference, requiredBits, bestBits = candidate, uint16(reference), bitCount, bitCount
			}
		}
	}
	return best, bestBits
}

// fitLine takes the median of the slopes between pairs of rows, which ignores outliers.
func fitLine(values, references *sample, referenceBlocks []block) (line prediction, isValid bool) {
	const pairCount, maxPrediction = predictionSampleSize / 2, 1 << 62
	slopes := make([]float64, 0, pairCount)
	for i := range pairCount {
		if run := references[i+pairCount] - references[i]; run != 0 {
			slopes = append(slopes, float64(values[i+pairCount]-values[i])/float64(run))
		}
	}
	if len(slopes) == 0 {
		return line, false
	}
	slices.Sort(slopes)
	bounds := joinBounds(referenceBlocks)
	minimum, maximum := bounds.minimum, bounds.maximum
	line = prediction{Kind: predictFromColumn, Origin: minimum, Slope: slopes[len(slopes)/2]}
	return line, maximum-minimum >= 0 && math.Abs(line.Slope)*float64(maximum-minimum) < maxPrediction
}
