package expr

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/types"
)

var errCanceledDuringCall = errors.New("canceled")

// cancelingMonitor accepts only the first of the reports without growth, which precedes a call with long arguments.
type cancelingMonitor struct{ checkCount int }

func (m *cancelingMonitor) Report(growth int64) error {
	if growth == 0 {
		if m.checkCount++; m.checkCount > 1 {
			return errCanceledDuringCall
		}
	}
	return nil
}

func TestLongCallsEndAfterACancellation(t *testing.T) {
	newDocument := func(text string) *Expr { return NewConstant(types.NewString(text), types.JSONB) }
	newText := func(text string) *Expr { return NewConstant(types.NewString(text), types.Text) }
	list := "[" + strings.Repeat("1, ", 30_000) + "2]"
	nested := newDocument("[[[" + list + "]]]")
	zeros := NewConstant(types.NewArray(slices.Repeat([]types.Datum{types.NewString("0")}, 3)), types.Type{Kind: types.KindText, IsArray: true})
	for name, arguments := range map[string][]*Expr{
		"jsonb_pretty": {nested}, "#>": {nested, zeros}, "@>": {newDocument(list), newDocument("[2, 2]")}, "?|": {newDocument(list), zeros},
		"regexp_replace": {newText("aaa"), newText("(b?)"), newText(strings.Repeat(`\1`, 40_000)), newText("g")},
		"parse_ident":    {newText(strings.Repeat("abc.", 20_000) + "a")},
		"format":         {newText(strings.Repeat("%1$s", 20_000)), newText("")},
	} {
		call, err := new(Resolver).Call(name, arguments...)
		require.NoError(t, err, name)
		_, err = call.Evaluate(&Environment{Monitor: &cancelingMonitor{}}, nil)
		require.ErrorIs(t, err, errCanceledDuringCall, name)
	}
}
