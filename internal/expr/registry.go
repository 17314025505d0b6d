package expr

import (
	"fmt"
	"strings"

	"tessel/internal/types"
)

// registry holds the built-in functions. It is immutable after newRegistry.
type registry struct {
	byName map[string][]*Function
	byKey  map[string]*Function
	// jsonKey computes the comparison key of a jsonb value.
	jsonKey *Function
	// scaledOperand is the function of NewScaledOperand.
	scaledOperand              *Function
	markPadding, unmarkPadding *Function
	internal                   map[string][]*Function
}

var builtins = newRegistry()

func newRegistry() *registry {
	r := &registry{byName: map[string][]*Function{}, byKey: map[string]*Function{}}
	r.defineArithmetic()
	r.defineConditional()
	r.defineComparisonKeys()
	r.definePadding()
	r.defineInternal()
	r.defineDateTime()
	r.defineDateTimeFormatting()
	r.defineMath()
	r.defineNumberFormatting()
	r.defineStrings()
	r.defineQuoting()
	r.defineLike()
	r.defineRegexp()
	r.defineArrays()
	r.defineJSON()
	r.defineJSONEditing()
	r.defineOverlaps()
	r.defineNetwork()
	r.defineHashes()
	return r
}

// Short names for the parameter and result of a scalar definition.
type (
	datum          = types.Datum
	implementation = func(call *Call, arguments []datum) (datum, error)
)

// option changes the defaults of a built-in function: strict, stable and without a kernel.
type option func(*Function)

func acceptingNull(function *Function) { function.AcceptsNull = true }

func volatile(function *Function) { function.Volatility = Volatile }

func withKernel(vectorized kernel) option {
	return func(function *Function) { function.kernel = vectorized }
}

var polymorphicTypes = map[string]types.Type{"any": Any, "anyelement": AnyElement, "anyarray": AnyArray, "anyscalar": AnyScalar}

// define registers evaluate under each of declarations, which are separated by
// semicolons and have the form "name(type, type...) type" with catalog type
// names. Alternative names are separated by spaces. A trailing "..." marks a
// variadic argument, and "?" an argument that may be omitted.
func (r *registry) define(declarations string, evaluate implementation, options ...option) {
	for declaration := range strings.SplitSeq(declarations, ";") {
		names, rest, _ := strings.Cut(declaration, "(")
		arguments, result, _ := strings.Cut(rest, ")")
		arguments, isVariadic := strings.CutSuffix(arguments, "...")
		function := Function{Signature: Signature{Result: mustLookupType(result), IsVariadic: isVariadic}, Evaluate: evaluate}
		for _, apply := range options {
			apply(&function)
		}
		for argument := range strings.FieldsSeq(strings.ReplaceAll(arguments, ",", " ")) {
			argument, isOptional := strings.CutSuffix(argument, "?")
			if isOptional {
				r.add(names, function)
			}
			function.Arguments = append(function.Arguments, mustLookupType(argument))
		}
		r.add(names, function)
	}
}

// defineHidden returns the functions that define registers, by name. SQL cannot call them.
func (r *registry) defineHidden(define func()) (hidden map[string][]*Function) {
	visible := r.byName
	r.byName = map[string][]*Function{}
	define()
	hidden, r.byName = r.byName, visible
	return hidden
}

func (r *registry) add(names string, template Function) {
	for name := range strings.FieldsSeq(names) {
		function := template
		function.Name, function.key = name, name
		for _, argument := range function.Arguments {
			function.key += fmt.Sprintf(" %d/%d", argument.OID(), argument.Modifier)
		}
		if r.byKey[function.key] != nil {
			panic(fmt.Sprintf("function %s%v is defined twice", name, function.Arguments))
		}
		r.byKey[function.key] = &function
		r.byName[name] = append(r.byName[name], &function)
	}
}

func mustLookupType(name string) types.Type {
	name = strings.TrimSpace(name)
	found, ok := polymorphicTypes[name]
	if !ok {
		found, ok = types.LookupName(name)
	}
	if !ok {
		panic(fmt.Sprintf("unknown type %q in a function declaration", name))
	}
	return found
}

// forTypes returns the declarations that result from replacing $ by each of typeNames.
func forTypes(declaration, typeNames string) string {
	var declarations []string
	for name := range strings.FieldsSeq(typeNames) {
		declarations = append(declarations, strings.ReplaceAll(declaration, "$", name))
	}
	return strings.Join(declarations, ";")
}

// getOptional returns arguments[index], or fallback if the call omits it.
func getOptional(arguments []datum, index int, fallback datum) datum {
	if index < len(arguments) {
		return arguments[index]
	}
	return fallback
}

func returnFirst(_ *Call, arguments []datum) (datum, error) { return arguments[0], nil }
