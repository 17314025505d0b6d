package gateway_test

import (
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestStoredDefinitionsRefuseParameters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		f.first.run("CREATE TABLE fees (id int PRIMARY KEY, amount int)")
		for _, statement := range []string{
			"CREATE TABLE with_default (id int, amount int DEFAULT $1)",
			"CREATE TABLE with_check (id int, amount int CHECK (amount < $1))",
			"ALTER TABLE fees ALTER amount SET DEFAULT $1 + 1",
			"ALTER TABLE fees ADD COLUMN rate int DEFAULT $1",
			"ALTER TABLE fees ADD CHECK (amount < $1)",
		} {
			result := f.first.PgConn().ExecParams(t.Context(), statement, [][]byte{[]byte("5")}, []uint32{pgtype.Int4OID}, nil, nil).Read()
			assert.Equal(t, sqlerror.UndefinedParameter, getCode(result.Err), statement)
		}
	})
}

func TestCatalogReportsDefaultsInLowerCase(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run(`CREATE SEQUENCE "Ids"; CREATE TABLE flags (id int DEFAULT NEXTVAL('"Ids"'), is_set bool DEFAULT TRUE, at timestamptz DEFAULT NOW())`)
		f.first.requireResult("SELECT string_agg(column_default, ' ' ORDER BY ordinal_position) FROM information_schema.columns WHERE table_name = 'flags'",
			`nextval('"Ids"') true now()`)
	})
}
