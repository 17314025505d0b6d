package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"tessel/internal/timeutil"
	"tessel/internal/workload/client"
)

// verifiedAnswerCount is the number of parameter sets with which each query is compared with the model.
const verifiedAnswerCount = 2

// Verify checks, in one snapshot, the outcome of every transfer of the report and the exact answers of
// all queries, and records the result in the report. The error wraps ErrWrongAnswer if a check failed.
func Verify(ctx context.Context, urls []string, report *Report, seed int64) error {
	return verifySnapshot(ctx, urls, report, func(tx pgx.Tx, g *generator, added *addedTransfers) (err error) {
		if err := added.read(ctx, tx, g, g.TransferCount+1, math.MaxInt64); err != nil {
			return err
		} else if err := added.checkCompleteness(g); err != nil {
			return err
		} else if err := added.checkPayments(ctx, tx, g); err != nil {
			return err
		}
		report.VerifiedAnswerCount, err = compareAnswers(ctx, tx, &model{generator: g, added: added}, g.forkStream(seed, streamVerification))
		return err
	})
}

// VerifyTransfers is Verify without the queries. It reads only the report's own transfers, so the load generators of a
// large run can share the check.
func VerifyTransfers(ctx context.Context, urls []string, report *Report) error {
	return verifySnapshot(ctx, urls, report, func(tx pgx.Tx, g *generator, added *addedTransfers) error {
		for _, log := range report.TransferLogs {
			if err := added.read(ctx, tx, g, log.getTransferID(0), log.getTransferID(1<<logIDShift-1)); err != nil {
				return err
			}
		}
		return added.checkCompleteness(g)
	})
}

func verifySnapshot(ctx context.Context, urls []string, report *Report, check func(pgx.Tx, *generator, *addedTransfers) error) error {
	added, err := newAddedTransfers(report.TransferLogs)
	if err != nil {
		return err
	}
	pool, err := client.NewPool(urls, 1)
	if err != nil {
		return err
	}
	defer pool.Close()
	checkOnce := func(conn *pgxpool.Conn) error {
		return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}, func(tx pgx.Tx) error {
			dataset, err := readDataset(ctx, tx)
			if err != nil {
				return err
			} else if dataset.isExpiryUneven {
				return errUnevenExpiry
			}
			return check(tx, newGenerator(dataset), added)
		})
	}
	err = pool.WithConnection(ctx, checkOnce)
	for deadline := time.Now().Add(statementTimeout); errors.Is(err, errUnevenExpiry) && time.Now().Before(deadline) && timeutil.Sleep(ctx, expiryPollInterval); {
		err = pool.WithConnection(ctx, checkOnce)
	}
	if errors.Is(err, ErrWrongAnswer) {
		report.WrongAnswerCount++
	} else if err != nil {
		return fmt.Errorf("verify the final state: %w", err)
	}
	return err
}

// compareAnswers runs all queries with parameters from g. It returns the number of answers that it compared with the model.
func compareAnswers(ctx context.Context, tx pgx.Tx, m *model, g *generator) (answerCount int, err error) {
	var comparisons errgroup.Group
	comparisons.SetLimit(runtime.GOMAXPROCS(0))
	for _, q := range slices.Repeat(queries, verifiedAnswerCount) {
		if q.usesBalances && !m.canModelBalances() {
			continue
		}
		p := g.drawParameters()
		actual, err := fetchRows(ctx, tx, q.sql, q.getArguments(p)...)
		if err != nil {
			return answerCount, errors.Join(fmt.Errorf("%s: %w", q.name, err), comparisons.Wait())
		}
		answerCount++
		comparisons.Go(func() error {
			order := q.order
			if order == nil {
				order = firstColumnOrder
				slices.SortFunc(actual, order.compare)
			}
			expected := slices.SortedFunc(slices.Values(q.evaluate(m, p)), order.compare)
			if err := compareResults(expected, actual); err != nil {
				return q.describeWrongAnswer(p, err)
			}
			return nil
		})
	}
	return answerCount, comparisons.Wait()
}
