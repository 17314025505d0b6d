package gateway_test

import (
	"context"
	"strings"
	"time"
)

// settleTime is the virtual time in which a statement that waits for no lock ends, a deadlock's victim included.
const settleTime = time.Second

// pendingQuery is a query whose result the test has not read yet.
type pendingQuery chan string

// send starts a simple query without waiting. Its result is its last command tag and that statement's rows, or its SQLSTATE.
func (c client) send(sql string) pendingQuery {
	pending := make(pendingQuery, 1)
	go func() {
		results, err := c.PgConn().Exec(context.Background(), sql).ReadAll()
		if err != nil {
			pending <- "error " + string(getCode(err))
			return
		}
		lines := []string{results[len(results)-1].CommandTag.String()}
		for _, row := range results[len(results)-1].Rows {
			lines = append(lines, formatRow(row))
		}
		pending <- strings.Join(lines, "\n")
	}()
	return pending
}

const waitingResult = "waits"

// getResult returns waitingResult if the query is still running after settleTime.
func (p pendingQuery) getResult() string {
	select {
	case result := <-p:
		return result
	case <-time.After(settleTime):
		return waitingResult
	}
}
