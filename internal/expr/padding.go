package expr

import (
	"slices"
	"strings"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// A char(n) datum has no trailing spaces, so that it compares as text does; its type restores them on output. An
// expression that selects among values of several lengths has types.KindPaddedChar, whose datums keep them.

// withPadding returns t with KindPaddedChar in place of a KindChar that has no length.
func withPadding(t types.Type) types.Type {
	if t.Kind == types.KindChar && t.Modifier == 0 {
		t.Kind = types.KindPaddedChar
	}
	return t
}

// trimmedConstructs compare the datums of their common type directly.
var trimmedConstructs = []string{"INTERSECT", "EXCEPT"}

// paddingFunctions return or print their polymorphic arguments, and compare them with compareAs if at all.
var paddingFunctions = strings.Fields(`lag lead first_value last_value nth_value greatest least unnest subscript
	|| array_append array_prepend array_cat array_remove array_replace quote_literal quote_nullable
	array_to_string array_to_json to_json to_jsonb json_agg jsonb_agg`)

// convertPadding converts a value of a cast in which padding shows. It returns the type of the result.
func convertPadding(source, target types.Type, value datum) (types.Type, datum) {
	var convert func(datum) (datum, error)
	var result types.Type
	switch {
	case source.WithoutPadding().Kind == types.KindChar && (source.IsArray && !target.IsArray || !source.IsArray && !isTextual(target)):
		// Such a cast parses the text format, which has the padding.
		return types.Text, types.NewString(types.FormatText(source, value, nil))
	case source.Kind == types.KindChar && target.Kind == types.KindPaddedChar && source.IsArray == target.IsArray:
		result, convert = target, func(element datum) (datum, error) {
			return types.NewString(types.FormatText(source.Element(), element, nil)), nil
		}
	case source.Kind == types.KindPaddedChar && source.IsArray == target.IsArray:
		result, convert = source.WithoutPadding(), func(element datum) (datum, error) { return trimPadding(element), nil }
	default:
		return source, value
	}
	if source.IsArray {
		value, _ = types.MapElements(value, convert)
	} else {
		value, _ = convert(value)
	}
	return result, value
}

// DropPadding converts a KindPaddedChar to a KindChar, whose datums compare directly. It returns any other e unchanged.
func DropPadding(e *Expr) *Expr {
	if e.Type.Kind != types.KindPaddedChar {
		return e
	}
	return &Expr{Kind: KindCast, Type: e.Type.WithoutPadding(), Arguments: []*Expr{e}}
}

func trimPadding(value datum) datum { return types.NewString(strings.TrimRight(value.Text(), " ")) }

// paddingMark separates a value from its padding. It occurs in no text, and sorts before every character.
const paddingMark = "\x00"

func (r *registry) definePadding() {
	functions := r.defineHidden(func() {
		r.define("mark_padding(text) text", func(_ *Call, arguments []datum) (datum, error) {
			value := trimPadding(arguments[0]).Text()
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
	return &Expr{Kind: KindCall, Type: withPadding(types.Char), Function: builtins.unmarkPadding, Arguments: []*Expr{e}}
}

// restorePadding pads the first argument of a call that sees the trailing spaces of char(n). operand is that argument before its coercion.
func restorePadding(call, operand *Expr) (err error) {
	if !slices.Contains([]string{"~~", "~~*", "!~~", "!~~*", "~", "~*", "!~", "!~*", "octet_length"}, call.Function.Name) {
		return nil
	}
	switch {
	case operand.Type.Kind == types.KindPaddedChar:
		call.Arguments[0] = operand
	case operand.Type.Kind != types.KindChar:
	case operand.Type.MaxLength() == 0:
		return sqlerror.Unsupported("%s on a character value without a declared length", call.Function.Name)
	default:
		call.Arguments[0], err = new(Resolver).Call("rpad", operand, NewConstant(types.NewInt(int64(operand.Type.MaxLength())), types.Int4))
	}
	return err
}
