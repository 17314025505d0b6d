package rowcodec

import (
	"slices"

	"tessel/internal/types"
)

// ChainDeltas returns encoded deltas that have the result of first followed by second, and that leave a
// column's range exactly if those do. Their size does not grow with the number of chained increments.
func ChainDeltas(first, second []byte) ([]byte, error) {
	deltas, err := DecodeDeltas(nil, first)
	if err != nil {
		return nil, err
	}
	if deltas, err = DecodeDeltas(deltas, second); err != nil {
		return nil, err
	}
	slices.SortStableFunc(deltas, func(a, b Delta) int { return int(a.Column) - int(b.Column) })
	var chained []Delta
	for len(deltas) > 0 {
		count := 1
		for count < len(deltas) && deltas[count].Column == deltas[0].Column {
			count++
		}
		chained, deltas = append(chained, shortenDeltas(deltas[:count])...), deltas[count:]
	}
	return EncodeDeltas(nil, chained), nil
}

// shortenDeltas replaces the deltas of one column with the steps to their highest running sum, to their
// lowest, and to their total. It returns deltas unchanged if a step does not fit an amount.
func shortenDeltas(deltas []Delta) (shortened []Delta) {
	isInteger := deltas[0].Type.IsInteger()
	var highest, lowest, total, reached types.Numeric
	for i, delta := range deltas {
		if isInteger {
			total = total.Add(types.NumericFromInt(delta.Amount.Int()))
		} else {
			total = total.Add(delta.Amount.Numeric())
		}
		if i == 0 || total.Compare(highest) > 0 {
			highest = total
		}
		if i == 0 || total.Compare(lowest) < 0 {
			lowest = total
		}
	}
	for i, sum := range []types.Numeric{highest, lowest, total} {
		// An extreme between the start and the total cannot leave the range by itself.
		if sign := 1 - 2*i; i < 2 && (sum.Sign() != sign || sum.Compare(total) != sign) {
			continue
		}
		step := deltas[0]
		step.Amount = types.NewNumeric(sum.Subtract(reached))
		if isInteger {
			amount, fits := step.Amount.Numeric().ToFixed(0)
			if !fits {
				return deltas
			}
			step.Amount = types.NewInt(amount)
		}
		shortened, reached = append(shortened, step), sum
	}
	return shortened
}
