package copyformat

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

var testOptions = []string{
	"FORMAT text", "FORMAT text, DELIMITER '|', NULL 'nil'", "FORMAT binary", "FORMAT csv", `FORMAT csv, HEADER, QUOTE '''', ESCAPE '\'`,
}

func newTestLayout(t require.TestingT, options string) *Layout {
	statements, err := parser.Parse("COPY t FROM STDIN (" + options + ")")
	require.NoError(t, err)
	layout, err := NewLayout(statements[0].Node.GetCopyStmt(), []Column{{Name: "name", Type: types.Text}, {Name: "id", Type: types.Int4}}, types.InputSettings{})
	require.NoError(t, err)
	return layout
}

func readAllRows(layout *Layout, data []byte) (rows [][]types.Datum, err error) {
	reader := NewReader(layout, bytes.NewReader(data))
	for {
		row := make([]types.Datum, len(layout.Columns))
		if err := reader.ReadRow(row); errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
}

func TestRowsSurviveARoundTripAcrossBlockBoundaries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := newTestLayout(t, rapid.SampledFrom(testOptions).Draw(t, "options"))
		padding := strings.Repeat("x", blockBytes-rapid.IntRange(-10, 100).Draw(t, "distance"))
		expected := [][]types.Datum{{types.NewString(padding), types.Null}}
		for i, name := range rapid.SliceOf(rapid.StringOf(rapid.RuneFrom([]rune("aN.é\\\t\r\n\"',|")))).Draw(t, "names") {
			expected = append(expected, []types.Datum{types.NewString(name), types.NewInt(int64(i))})
		}
		var data []byte
		writer, err := NewWriter(layout, func(line []byte) error {
			data = append(data, line...)
			return nil
		})
		require.NoError(t, err)
		for _, row := range expected {
			require.NoError(t, writer.WriteRow(row))
		}
		require.NoError(t, writer.Finish())
		actual, err := readAllRows(layout, data)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestByteOrderMarkIsSkipped(t *testing.T) {
	rows, err := readAllRows(newTestLayout(t, "FORMAT csv"), []byte("\uFEFFZoë,1\r\n"))
	require.NoError(t, err)
	require.Equal(t, [][]types.Datum{{types.NewString("Zoë"), types.NewInt(1)}}, rows)
}

func TestLeadingMarkCharacterSurvivesARoundTrip(t *testing.T) {
	for _, options := range []string{"FORMAT text", "FORMAT csv"} {
		layout, expected := newTestLayout(t, options), []types.Datum{types.NewString("\uFEFFZoë"), types.NewInt(1)}
		var data []byte
		writer, err := NewWriter(layout, func(line []byte) error {
			data = append(data, line...)
			return nil
		})
		require.NoError(t, err)
		require.NoError(t, writer.WriteRow(expected))
		reader, actual := NewReader(layout, bytes.NewReader(data)), make([]types.Datum, 2)
		require.NoError(t, reader.ReadRow(actual))
		require.Equal(t, expected, actual, options)
		require.Equal(t, layout.Format == Text, reader.GetWarning() != nil, options)
	}
}

func TestHeaderInAnotherEncodingIsRefused(t *testing.T) {
	for _, c := range []struct{ options, data, expected string }{
		{"FORMAT csv, HEADER", "\xff\xfen", "byte order mark of UTF-16"},
		{"FORMAT text, HEADER", "\xfe\xff", "byte order mark of UTF-16"},
		{"FORMAT csv, HEADER, ENCODING latin1", "\xff\xfen", "byte order mark of UTF-16"},
		{"FORMAT csv, HEADER, ENCODING win1252", "\uFEFFname,id\nZoë,1\n", "byte order mark of UTF-8"},
		{"FORMAT csv, HEADER", "n", "ends within its header line"},
		{"FORMAT csv, HEADER", "n\x00,\x00i\x00\n", "invalid byte sequence"},
		{"FORMAT csv, HEADER", "pr\xe9nom,id\n", "invalid byte sequence"},
	} {
		_, err := readAllRows(newTestLayout(t, c.options), []byte(c.data))
		require.ErrorContains(t, err, c.expected, "%q", c.data)
	}
}

func TestErrorNamesThePhysicalLineAndTheColumn(t *testing.T) {
	_, err := readAllRows(newTestLayout(t, "FORMAT csv, HEADER"), []byte("name,id\n\"two\nlines\",1\nb,2x\n"))
	require.Equal(t, `COPY t, line 4, column id: "2x"`, sqlerror.From(err).Context)
}

func FuzzReader(f *testing.F) {
	f.Add([]byte("a\\tb\t1\n\\N\t2\n\\.\n"))
	f.Add([]byte("\"a\"\"\r\n\",1\r\n"))
	f.Add([]byte(binarySignature + "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x00\x01a\xff\xff\xff\xff\xff\xff"))
	var layouts []*Layout
	for _, options := range testOptions {
		layouts = append(layouts, newTestLayout(f, options))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, layout := range layouts {
			_, err := readAllRows(layout, data)
			require.NotEqual(t, sqlerror.InternalError, sqlerror.GetCode(err), err)
		}
	})
}
