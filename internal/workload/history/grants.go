package history

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"tessel/internal/sqlerror"
)

// One client grants and revokes a privilege in turn. After each acknowledgement, the role uses it on some gateway.
const (
	grantInterval = time.Second
	auditorRole   = "history_auditor"
)

// formatGrantsSchema returns the statements that create the role and its table.
func formatGrantsSchema(password string) string {
	return fmt.Sprintf(`DROP TABLE IF EXISTS history_secrets; DROP ROLE IF EXISTS %[1]s; CREATE USER %[1]s PASSWORD '%s';
CREATE TABLE history_secrets (id bigint PRIMARY KEY, version bigint); INSERT INTO history_secrets VALUES (0, 0)`, auditorRole, password)
}

func (w *Workload) runGrantClients(ctx context.Context) {
	administrator, auditors := w.newSession(), make([]*session, w.options.GatewayCount)
	for i := range auditors {
		auditors[i] = w.newSession()
		auditors[i].gatewayIndex = i
		auditors[i].editConfig = func(config *pgx.ConnConfig) { config.User, config.Password = auditorRole, w.auditorPassword }
		defer auditors[i].close()
	}
	isGranted := false
	administrator.repeatAction(ctx, grantInterval, func(attemptCtx context.Context) error {
		if err := administrator.changeGrant(attemptCtx, !isGranted); err != nil {
			return err
		}
		isGranted = !isGranted
		auditor := auditors[administrator.random.IntN(len(auditors))]
		_ = auditor.attempt(ctx, func(ctx context.Context) error { return auditor.checkGrant(ctx, isGranted) }) // attempt records the error.
		return nil
	})
}

// changeGrant also updates a row, in a transaction that is never rerun. An earlier call whose outcome
// is unknown therefore cannot commit after this one.
func (s *session) changeGrant(ctx context.Context, isGranted bool) error {
	change := "REVOKE SELECT ON history_secrets FROM " + auditorRole
	if isGranted {
		change = "GRANT SELECT ON history_secrets TO " + auditorRole
	}
	if err := s.execute(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE history_secrets SET version = version + 1; "+change); err != nil {
		return err
	}
	return s.execute(ctx, "COMMIT")
}

func (s *session) checkGrant(ctx context.Context, isGranted bool) error {
	err := s.execute(ctx, "SELECT version FROM history_secrets WHERE id = $1", 0)
	isDenied := hasCode(err, sqlerror.InsufficientPrivilege)
	if err != nil && !isDenied {
		return err
	}
	if isDenied == isGranted {
		return newViolation(WrongPrivilege, "a read on gateway %d had the error %v, although is_granted was %t", s.gatewayIndex+1, err, isGranted)
	}
	s.recorder.updateReport(func(report *Report) { report.CheckedGrantCount++ })
	return nil
}
