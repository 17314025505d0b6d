package history

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	sequenceSchemaSQL = "DROP SEQUENCE IF EXISTS history_sequence; CREATE SEQUENCE history_sequence"
	sequenceInterval  = 300 * time.Millisecond
	// maxSequenceBatchSize makes the gateways reserve a new block about once a second.
	maxSequenceBatchSize = 200
)

// valueSet is a bitmap of sequence values. It is safe for concurrent use.
type valueSet struct {
	mutex    sync.Mutex
	words    map[int64]uint64
	maxValue int64
}

// add reports whether value is new.
func (v *valueSet) add(value int64) (isNew bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	previous := v.words[value>>6]
	v.words[value>>6] |= 1 << (value & 63)
	v.maxValue = max(v.maxValue, value)
	return v.words[value>>6] != previous
}

func (v *valueSet) getMaxValue() int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.maxValue
}

// startSequenceClients starts one client for each gateway.
func (w *Workload) startSequenceClients(ctx context.Context) {
	returned := &valueSet{words: map[int64]uint64{}}
	for range w.options.GatewayCount {
		client := w.newSession()
		w.clients.Go(func() { client.runSequenceClient(ctx, returned) })
	}
}

func (s *session) runSequenceClient(ctx context.Context, returned *valueSet) {
	s.repeatAction(ctx, sequenceInterval, func(ctx context.Context) error {
		lastValue := returned.getMaxValue()
		rows, _ := s.conn.Query(ctx, "SELECT nextval('history_sequence') FROM generate_series(1, $1::int)", s.drawSize(maxSequenceBatchSize))
		values, err := pgx.CollectRows(rows, pgx.RowTo[int64]) // It returns the error of Query.
		if err != nil {
			return fmt.Errorf("nextval: %w", err)
		}
		for _, value := range values {
			if isNew := returned.add(value); !isNew || value <= lastValue {
				return newViolation(WrongSequenceValue, "gateway %d returned %d after %d; is_new: %t", s.gatewayIndex+1, value, lastValue, isNew)
			}
			lastValue = value
		}
		s.recorder.updateReport(func(report *Report) { report.CheckedSequenceValueCount += len(values) })
		return nil
	})
}
