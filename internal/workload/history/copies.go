package history

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
)

// runReplicaVerifier has the cluster compare its replicas and segments. A store that is down makes
// the procedure fail too, so only its notices tell whether a copy differs.
func (s *session) runReplicaVerifier(ctx context.Context) {
	s.editConfig = func(config *pgx.ConnConfig) {
		config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
			if strings.Contains(notice.Message, " differ") {
				s.recorder.recordViolation(newViolation(DivergentCopy, "%s", notice.Message))
			}
		}
	}
	s.repeatAction(ctx, s.options.VerifyInterval, func(ctx context.Context) error {
		err := s.execute(ctx, "CALL tessel.verify_replicas(false)")
		if err == nil {
			s.recorder.updateReport(func(report *Report) { report.VerificationCount++ })
		} else if hasCode(err, sqlerror.DataCorrupted) {
			return nil
		}
		return err
	})
}

// CheckCopy checks a copy of the tables, such as a restored backup, like a read that began with this
// call. createCopy returns the copy's timestamp and a connection to it. CheckCopy must return before Finish is called.
func (w *Workload) CheckCopy(ctx context.Context, createCopy func() (protocol.Timestamp, *pgx.Conn, error)) error {
	running := w.recorder.beginOperation(0)
	defer w.recorder.endOperation(running)
	copyTS, conn, err := createCopy()
	if err != nil {
		return err
	}
	reader := w.newSession()
	reader.conn = conn
	return reader.checkCopy(ctx, "a copy", running, copyTS)
}
