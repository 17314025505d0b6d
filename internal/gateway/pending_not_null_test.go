package gateway_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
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
