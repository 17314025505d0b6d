package expr

import (
	"flag"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"tessel/internal/pgtest"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

var (
	seed      = flag.Uint64("seed", 1, "seed of the random expressions and arguments")
	caseCount = flag.Int("cases", 40, "argument lists per function overload and time zone")
)

// outcome is the observable result of an expression.
type outcome struct {
	Code    sqlerror.Code
	TypeOID uint32
	Text    string
}

// tooComplexRegexp is PostgreSQL's outcome for a valid pattern that exceeds the memory limit of its compiler.
var tooComplexRegexp = outcome{Code: sqlerror.InvalidRegularExpression, Text: "regular expression is too complex"}

const nullText = "<NULL>"

func describeValue(t types.Type, value types.Datum, err error, environment *Environment) outcome {
	switch {
	case err != nil:
		return outcome{Code: sqlerror.GetCode(err)}
	case value.IsNull():
		return outcome{TypeOID: t.OID(), Text: nullText}
	}
	return outcome{TypeOID: t.OID(), Text: types.FormatText(t, value, environment.getLocation())}
}

// reference evaluates SQL on PostgreSQL in the time zone of environment.
type reference struct {
	connection  *pgconn.PgConn
	environment *Environment
}

func newReference(t *testing.T, server *pgtest.Server, zoneName string) reference {
	connection := server.Connect(t)
	_, err := connection.Exec(t.Context(), "SELECT set_config('TimeZone', $1, false)", zoneName)
	require.NoError(t, err)
	zone, err := types.LoadTimeZone(zoneName)
	require.NoError(t, err)
	return reference{connection: connection.PgConn(), environment: &Environment{TimeZone: TimeZone{Location: zone}}}
}

func describeError(t *testing.T, err error) outcome {
	var serverError *pgconn.PgError
	require.ErrorAs(t, err, &serverError)
	if strings.HasSuffix(serverError.Message, tooComplexRegexp.Text) {
		return tooComplexRegexp
	}
	return outcome{Code: sqlerror.Code(serverError.Code)}
}

// evaluate returns the result of SELECT expression, with row as the parameters.
func (r reference) evaluate(t *testing.T, expression string, rowTypes []types.Type, row []types.Datum) outcome {
	values, oids := make([][]byte, len(row)), make([]uint32, len(row))
	for i, value := range row {
		if oids[i] = rowTypes[i].OID(); !value.IsNull() {
			values[i] = types.AppendText([]byte{}, rowTypes[i], value, nil)
		}
	}
	result := r.connection.ExecParams(t.Context(), "SELECT "+expression, values, oids, nil, nil).Read()
	if result.Err != nil {
		return describeError(t, result.Err)
	}
	text := nullText
	if value := result.Rows[0][0]; value != nil {
		text = string(value)
	}
	return outcome{TypeOID: result.FieldDescriptions[0].DataTypeOID, Text: text}
}

// sampler draws values from testdata/samples.txt.
type sampler struct {
	*rand.Rand
	texts map[string][]string
}

func newSampler(t testing.TB) sampler {
	content, err := os.ReadFile("testdata/samples.txt")
	require.NoError(t, err)
	s := sampler{Rand: rand.New(rand.NewPCG(*seed, 0)), texts: map[string][]string{}}
	for line := range strings.SplitSeq(string(content), "\n") {
		if name, values, ok := strings.Cut(line, ": "); ok && !strings.HasPrefix(line, "#") {
			s.texts[name] = append(s.texts[name], strings.Split(values, " | ")...)
		}
	}
	return s
}

func pick[T any](s sampler, choices ...T) T { return choices[s.IntN(len(choices))] }

// draw returns NULL or a value from one of the space-separated sample sets, by
// default the set of the type.
func (s sampler) draw(t testing.TB, valueType types.Type, setNames string) types.Datum {
	if s.IntN(25) == 0 {
		return types.Null
	}
	if setNames == "" {
		setNames = valueType.CatalogName()
	}
	value, err := types.ParseText(valueType, pick(s, s.texts[pick(s, strings.Fields(setNames)...)]...), nil)
	require.NoError(t, err)
	return value
}

// listTypes returns the types that have samples.
func (s sampler) listTypes() (sampled []types.Type) {
	for _, candidate := range types.ListTypes() {
		if s.texts[candidate.CatalogName()] != nil {
			sampled = append(sampled, candidate)
		}
	}
	return sampled
}
