package expr

import (
	"slices"
	"strings"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// Overload is the result of overload resolution.
type Overload struct {
	// Index is the position of the selected signature among the candidates.
	Index int
	// Arguments are coerced to the selected signature.
	Arguments []*Expr
	// Result is the result type, with polymorphism resolved.
	Result types.Type
}

func isPolymorphic(t types.Type) bool { return t.Modifier < 0 }

func isUnknown(t types.Type) bool { return t == types.Unknown }

// isPreferred reports whether t is the preferred type of its category.
func isPreferred(t types.Type) bool {
	switch t.WithoutModifier() {
	case types.Float8, types.OID, types.Text, types.TimestampTZ, types.IntervalType, types.Bool:
		return true
	}
	return false
}

// candidate is a signature expanded to the argument count of a call.
type candidate struct {
	index    int
	declared []types.Type
	// element is the type that AnyElement stands for.
	element types.Type
}

// bind returns declared with AnyElement and AnyArray replaced.
func (c candidate) bind(declared types.Type) types.Type {
	switch declared {
	case AnyElement:
		return c.element
	case AnyArray:
		return c.element.Array()
	}
	return declared
}

// matchSignature returns the candidate for signature if inputs can be implicitly coerced to it.
func matchSignature(signature Signature, inputs []types.Type) (candidate, bool) {
	match := candidate{declared: signature.Arguments}
	if fixedCount := len(match.declared) - 1; signature.IsVariadic && len(inputs) >= fixedCount {
		match.declared = slices.Concat(match.declared[:fixedCount], slices.Repeat(match.declared[fixedCount:], len(inputs)-fixedCount))
	}
	if len(match.declared) != len(inputs) {
		return match, false
	}
	var elements []types.Type
	for i, input := range inputs {
		switch declared := match.declared[i]; {
		case declared == Any || isUnknown(input):
		case declared == AnyElement && signature.Result != AnyArray && !slices.Contains(signature.Arguments, AnyArray):
			elements = append(elements, input)
		case isPolymorphic(declared):
			if declared.IsArray != input.IsArray {
				return match, false
			}
			if declared != AnyScalar {
				elements = append(elements, input.Element())
			}
		case !CanCast(input, declared, Implicit):
			return match, false
		}
	}
	if len(elements) == 0 {
		match.element = types.Text
		return match, true
	}
	var err error
	match.element, err = SelectCommonType("", elements...)
	return match, err == nil
}

// keepBest returns the candidates that have the most arguments for which counts is true.
func keepBest(candidates []candidate, counts func(argument int, declared types.Type) bool) []candidate {
	var best []candidate
	bestScore := 0
	for _, current := range candidates {
		score := 0
		for i, declared := range current.declared {
			if counts(i, declared) {
				score++
			}
		}
		if score > bestScore {
			best, bestScore = best[:0], score
		}
		if score == bestScore {
			best = append(best, current)
		}
	}
	return best
}

// narrowCandidates applies the steps of PostgreSQL's "Type Conversion" chapter.
func narrowCandidates(candidates []candidate, inputs []types.Type, isOperator bool) []candidate {
	known := slices.Compact(slices.DeleteFunc(slices.Clone(inputs), isUnknown))
	if isOperator && len(known) == 1 {
		// An unknown operand is first assumed to have the type of the other one.
		for _, current := range candidates {
			if !slices.ContainsFunc(current.declared, func(declared types.Type) bool { return declared != known[0] }) {
				return []candidate{current}
			}
		}
	}
	candidates = keepBest(candidates, func(i int, declared types.Type) bool { return declared == inputs[i] })
	candidates = keepBest(candidates, func(i int, declared types.Type) bool {
		return declared == inputs[i] || (isPreferred(declared) && declared.Category() == inputs[i].Category())
	})
	if len(candidates) <= 1 || !slices.ContainsFunc(inputs, isUnknown) {
		return candidates
	}
	candidates = narrowByUnknownCategories(candidates, inputs)
	if len(candidates) > 1 && len(known) == 1 {
		accepting := slices.DeleteFunc(slices.Clone(candidates), func(current candidate) bool {
			_, ok := matchSignature(Signature{Arguments: current.declared}, slices.Repeat(known, len(inputs)))
			return !ok
		})
		if len(accepting) == 1 {
			return accepting
		}
	}
	return candidates
}

// narrowByUnknownCategories selects a category for each unknown input (string if
// any candidate accepts it), and within the category the preferred type.
func narrowByUnknownCategories(candidates []candidate, inputs []types.Type) []candidate {
	remaining := slices.Clone(candidates)
	for i, input := range inputs {
		if !isUnknown(input) {
			continue
		}
		hasCandidate := func(matches func(types.Type) bool) bool {
			return slices.ContainsFunc(candidates, func(current candidate) bool { return matches(current.declared[i]) })
		}
		category := candidates[0].declared[i].Category()
		if hasCandidate(func(t types.Type) bool { return t.Category() == types.CategoryString }) {
			category = types.CategoryString
		} else if hasCandidate(func(t types.Type) bool { return t.Category() != category }) {
			return candidates
		}
		hasPreferred := hasCandidate(func(t types.Type) bool { return t.Category() == category && isPreferred(t) })
		remaining = slices.DeleteFunc(remaining, func(current candidate) bool {
			return current.declared[i].Category() != category || (hasPreferred && !isPreferred(current.declared[i]))
		})
	}
	if len(remaining) == 0 {
		return candidates
	}
	return remaining
}

// SelectOverload selects among the signatures of the function or operator name
// and coerces arguments. The planner uses it for aggregates and window functions.
func (r *Resolver) SelectOverload(name string, signatures []Signature, arguments []*Expr) (Overload, error) {
	inputs := make([]types.Type, len(arguments))
	for i, argument := range arguments {
		inputs[i] = r.getType(argument).WithoutModifier().WithoutPadding()
	}
	var candidates []candidate
	for i, signature := range signatures {
		if match, ok := matchSignature(signature, inputs); ok {
			match.index = i
			candidates = append(candidates, match)
		}
	}
	if len(candidates) > 1 {
		candidates = narrowCandidates(candidates, inputs, isOperatorName(name))
	}
	if len(candidates) != 1 {
		return Overload{}, newResolutionError(name, inputs, len(candidates) > 1)
	}
	selected := candidates[0]
	if slices.Contains(paddingFunctions, name) || (slices.Contains(selectingAggregates, name) && arguments[len(arguments)-1].Type.Kind == types.KindPaddedChar) {
		selected.element = selected.element.WithPadding()
	}
	overload := Overload{Index: selected.index, Result: selected.bind(signatures[selected.index].Result)}
	overload.Arguments = make([]*Expr, len(arguments))
	for i, argument := range arguments {
		var err error
		if target := selected.bind(selected.declared[i]); isPolymorphic(target) {
			overload.Arguments[i], err = r.ResolveUnknown(argument)
		} else {
			overload.Arguments[i], err = r.coerceOperand(argument, target)
		}
		if err != nil {
			return Overload{}, err
		}
	}
	return overload, nil
}

func isOperatorName(name string) bool { return strings.Trim(name, "+-*/<>=~!@#%^&|`?") == "" }

func newResolutionError(name string, inputs []types.Type, isAmbiguous bool) error {
	names := make([]string, len(inputs))
	for i, input := range inputs {
		names[i] = input.WithoutModifier().String()
	}
	code, problem := sqlerror.UndefinedFunction, "does not exist"
	if isAmbiguous {
		code, problem = sqlerror.AmbiguousFunction, "is not unique"
	}
	err := sqlerror.New(code, "function %s(%s) %s", name, strings.Join(names, ", "), problem)
	if isOperatorName(name) {
		err = sqlerror.New(code, "operator %s: %s", problem, strings.Join(slices.Insert(names, max(len(names)-1, 0), name), " "))
	}
	return err.WithHint("Add explicit casts so that the argument types match one signature.")
}

// SelectCommonType returns the type to which UNION, CASE and similar constructs
// coerce their inputs. construct names the construct in errors. The result keeps
// a modifier that all inputs share, and is text if all inputs are unknown.
func SelectCommonType(construct string, inputs ...types.Type) (types.Type, error) {
	common := types.Unknown
	for _, input := range inputs {
		input = input.WithoutModifier().WithoutPadding()
		switch {
		case isUnknown(input) || input == common:
		case isUnknown(common):
			common = input
		case input.IsSameEnum(common):
			if len(input.Enum.Labels) > len(common.Enum.Labels) {
				common = input
			}
		case input.Category() != common.Category():
			return common, sqlerror.New(sqlerror.DatatypeMismatch, "%s types %s and %s cannot be matched", construct, common, input)
		case !isPreferred(common) && CanCast(common, input, Implicit) && !CanCast(input, common, Implicit):
			common = input
		}
	}
	if isUnknown(common) {
		return types.Text, nil
	}
	for _, input := range inputs {
		if !CanCast(input, common, Implicit) {
			return common, sqlerror.New(sqlerror.CannotCoerce, "%s could not convert type %s to %s", construct, input, common)
		}
	}
	if !slices.ContainsFunc(inputs, func(input types.Type) bool { return input != inputs[0] }) {
		return inputs[0].WithoutPadding(), nil
	}
	return common, nil
}
