package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/schema"
)

func TestOnlyDefinitionsOfVersion1HaveQuotedSubstringPositions(t *testing.T) {
	for stored, upgraded := range map[string]string{
		`"substring"(iban, '1', '2') = 'DE'`: `"substring"(iban, '1'::int4, '2'::int4) = 'DE'`,
		`SELECT 'é', SUBSTRING(pg_catalog.substring(x, '2', '9') FROM '1' FOR '2') FROM t`: `SELECT 'é', ` +
			`SUBSTRING(pg_catalog.substring(x, '2'::int4, '9'::int4) FROM '1'::int4 FOR '2'::int4) FROM t`,
		`substring(x, '1') || replace(x, '1', '2')`: `substring(x, '1') || replace(x, '1', '2')`,
		`substring(x, '1', '2'`:                     `substring(x, '1', '2'`,
	} {
		for version, expected := range map[byte]string{1: upgraded, 2: stored} {
			encodeWithVersion := func(value any) []byte {
				encoded, err := encodeValue(value)
				require.NoError(t, err)
				return append([]byte{version}, encoded[1:]...)
			}
			view := Relation{View: &View{Query: stored}}
			decoded, err := decodeRelation(encodeWithVersion(view))
			require.NoError(t, err)
			require.Equal(t, expected, decoded.View.Query)

			table := &schema.Table{Columns: []schema.Column{{Default: stored}}, Checks: []schema.Check{{Expression: stored}}}
			image, err := DecodeImage(encodeWithVersion(Image{Relations: []Relation{view, {Table: table}}}))
			require.NoError(t, err)
			require.Equal(t, expected, image.Relations[0].View.Query)
			require.Equal(t, expected, image.Relations[1].Table.Columns[0].Default)
			require.Equal(t, expected, image.Relations[1].Table.Checks[0].Expression)
		}
	}
}
