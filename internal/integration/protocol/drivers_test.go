//go:build drivers

package protocol_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// findDriverFile returns the path of a file that .ci/install-drivers installs.
func findDriverFile(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join("../../../bin/drivers", name))
	require.NoError(t, err)
	_, err = os.Stat(path)
	require.NoError(t, err, "run .ci/install-drivers first")
	return path
}

func TestDriverNodePostgres(t *testing.T) {
	t.Setenv("NODE_PATH", findDriverFile(t, "node_modules"))
	requireSameOutput(t, findDriverFile(t, "conda/bin/node"), "testdata/drivers/node_postgres.js")
}

func TestDriverSQLAlchemyAndPsycopg(t *testing.T) {
	t.Parallel()
	requireSameOutput(t, findDriverFile(t, "conda/bin/python"), "testdata/drivers/sqlalchemy_psycopg.py")
}

func TestDriverJDBC(t *testing.T) {
	t.Parallel()
	requireSameOutput(t, "java", "--class-path", findDriverFile(t, "postgresql.jar"), "testdata/drivers/JdbcClient.java")
}
