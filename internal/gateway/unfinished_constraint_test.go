package gateway_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/sqlerror"
)

func TestPipelineReportsViolationOfItsNotNull(t *testing.T) {
	if knownbug.ExpectFailure(t, "K219", "23514") {
		return
	}
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE notes (note text)")
		var batch pgx.Batch
		batch.Queue("ALTER TABLE notes ALTER note SET NOT NULL")
		batch.Queue("INSERT INTO notes VALUES (NULL)")
		require.Equal(t, sqlerror.NotNullViolation, getCode(f.first.SendBatch(t.Context(), &batch).Close()))
	})
}

func TestPipelineKeepsConcurrentRowThatViolatesItsCheck(t *testing.T) {
	if knownbug.ExpectFailure(t, "K246", "both have committed") {
		return
	}
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE notes (note text, old_note text)")
		var batch pgconn.Batch
		for _, sql := range []string{
			"ALTER TABLE notes ADD CHECK (note IS NOT NULL OR old_note IS NULL)", "DELETE FROM accounts WHERE id = 1",
			"SELECT pg_sleep(1)", "UPDATE notes SET old_note = NULL",
		} {
			batch.ExecParams(sql, nil, nil, nil, nil)
		}
		insertResult := make(chan error, 1)
		time.AfterFunc(500*time.Millisecond, func() {
			_, err := f.second.Exec(t.Context(), "INSERT INTO notes VALUES (NULL, 'only copy')")
			insertResult <- err
		})
		_, err := f.first.PgConn().ExecBatch(t.Context(), &batch).ReadAll()
		require.Error(t, errors.Join(err, <-insertResult), "both have committed")
	})
}
