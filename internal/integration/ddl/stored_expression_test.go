package ddl_test

import (
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestStoredDefinitionsRefuseParameters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run("CREATE TABLE fees (id int PRIMARY KEY, amount int)")
		for _, statement := range []string{
			"CREATE TABLE with_default (id int, amount int DEFAULT $1)",
			"CREATE TABLE with_check (id int, amount int CHECK (amount < $1))",
			"ALTER TABLE fees ALTER amount SET DEFAULT $1 + 1",
			"ALTER TABLE fees ADD COLUMN rate int DEFAULT $1",
			"ALTER TABLE fees ADD CHECK (amount < $1)",
		} {
			result := f.First.PgConn().ExecParams(t.Context(), statement, [][]byte{[]byte("5")}, []uint32{pgtype.Int4OID}, nil, nil).Read()
			assert.Equal(t, sqlerror.UndefinedParameter, harness.GetCode(result.Err), statement)
		}
	})
}

func TestCatalogReportsDefaultsInLowerCase(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE SEQUENCE "Ids"; CREATE TABLE flags (id int DEFAULT NEXTVAL('"Ids"'), is_set bool DEFAULT TRUE, at timestamptz DEFAULT NOW())`)
		f.First.RequireResult("SELECT string_agg(column_default, ' ' ORDER BY ordinal_position) FROM information_schema.columns WHERE table_name = 'flags'",
			`nextval('"Ids"') true now()`)
	})
}
