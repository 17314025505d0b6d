package expr

import (
	"slices"
	"strings"

	"tessel/internal/types"
)

// A char(n) datum has no trailing spaces, so that it compares as text does; its type restores them on output. A
// bpchar without a length has types.KindPaddedChar, whose datums keep them.

// paddingFunctions return or print their polymorphic arguments, and compare them with compareAs if at all.
var paddingFunctions = strings.Fields(`lag lead first_value last_value nth_value greatest least unnest subscript
	|| array_append array_prepend array_cat array_remove array_replace quote_literal quote_nullable
	array_to_string array_to_json to_json to_jsonb json_agg jsonb_agg ` + ScalarSubquery)

// selectingAggregates return values of their last argument, and keep its length or its padding.
var selectingAggregates = strings.Fields("array_agg any_value min max mode percentile_disc")

// convertPadding converts a value of a cast in which padding shows. It returns the type of the result.
func convertPadding(source, target types.Type, value datum) (types.Type, datum) {
	switch {
	case source.WithoutPadding().Kind == types.KindChar && (source.IsArray && !target.IsArray || !source.IsArray && !isTextual(target)):
		// Such a cast parses the text format, which has the padding.
		return types.Text, types.NewString(types.FormatText(source, value, nil))
	case source.Kind == types.KindChar && target.Kind == types.KindPaddedChar:
		pad := func(element datum) (datum, error) {
			return types.NewString(types.FormatText(source.Element(), element, nil)), nil
		}
		if source.IsArray {
			value, _ = types.MapElements(value, pad)
		} else {
			value, _ = pad(value)
		}
		return target, value
	default:
		return source.WithoutPadding(), types.TrimPadding(source, value)
	}
}

// DropPadding converts a KindPaddedChar to a KindChar, whose datums compare directly. It returns any other e unchanged.
func DropPadding(e *Expr) *Expr {
	if e.Type.Kind != types.KindPaddedChar {
		return e
	}
	return &Expr{Kind: KindCast, Type: e.Type.WithoutPadding(), Arguments: []*Expr{e}}
}

// SkipPaddingCast returns the operand of e if e is a cast that only removes padding, and otherwise e.
func SkipPaddingCast(e *Expr) *Expr {
	if e.Kind == KindCast && e.Arguments[0].Type.Kind == types.KindPaddedChar && isRelabeling(e.Arguments[0].Type.WithoutPadding(), e.Type) {
		return e.Arguments[0]
	}
	return e
}

// paddingMark separates a value from its padding. It occurs in no text, and sorts before every character.
const paddingMark = "\x00"

func (r *registry) definePadding() {
	functions := r.defineHidden(func() {
		r.define("mark_padding(text) text", func(_ *Call, arguments []datum) (datum, error) {
			value := strings.TrimRight(arguments[0].Text(), " ")
			return types.NewString(value + paddingMark + arguments[0].Text()[len(value):]), nil
		})
		r.define("unmark_padding(text) text", func(_ *Call, arguments []datum) (datum, error) {
			return types.NewString(strings.Replace(arguments[0].Text(), paddingMark, "", 1)), nil
		})
	})
	r.markPadding, r.unmarkPadding = functions["mark_padding"][0], functions["unmark_padding"][0]
}

// MarkPadding returns a text that sorts as the KindPaddedChar e does, and from which UnmarkPadding restores e.
func MarkPadding(e *Expr) *Expr {
	return &Expr{Kind: KindCall, Type: types.Text, Function: builtins.markPadding, Arguments: []*Expr{e}}
}

// UnmarkPadding is the inverse of MarkPadding.
func UnmarkPadding(e *Expr) *Expr {
	return &Expr{Kind: KindCall, Type: types.Char.WithPadding(), Function: builtins.unmarkPadding, Arguments: []*Expr{e}}
}

// restorePadding pads the first argument of a call that sees the trailing spaces of char(n). operand is that argument before its coercion.
func restorePadding(call, operand *Expr) (err error) {
	if !slices.Contains([]string{"~~", "~~*", "!~~", "!~~*", "~", "~*", "!~", "!~*", "octet_length"}, call.Function.Name) {
		return nil
	}
	switch {
	case operand.Type.Kind == types.KindPaddedChar:
		call.Arguments[0] = operand
	case operand.Type.Kind != types.KindChar || operand.Type.MaxLength() == 0:
	default:
		call.Arguments[0], err = new(Resolver).Call("rpad", operand, NewConstant(types.NewInt(int64(operand.Type.MaxLength())), types.Int4))
	}
	return err
}
