package session

import (
	"context"
	"fmt"
	"sync"
	"time"
	"weak"

	"tessel/internal/admission"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const (
	// maxTextBytes bounds one query string.
	maxTextBytes = 8 << 20
	// maxSmallStatementBytes is the memory up to which a text is parsed without an admission, and is cached.
	maxSmallStatementBytes = admission.MaxUnadmittedSize
	// One generation of the cache takes, by the estimates, 1/cacheGenerationsPerPool of the pool's size, and at most maxCacheGenerationBytes.
	cacheGenerationsPerPool, maxCacheGenerationBytes = 16, 64 << 20
)

// parse returns the statements of sql. Text without a statement yields an empty one, whose Node is nil.
func (s *Session) parse(ctx context.Context, sql string, declaredTypes []types.Type) (_ []*statement, err error) {
	if len(sql) > maxTextBytes {
		return nil, sqlerror.New(sqlerror.ProgramLimitExceeded, "the query has %d bytes, above the limit of %d bytes", len(sql), maxTextBytes).
			WithHint("Send large values as parameters, and many rows through COPY.")
	}
	key := statementKey{sql: sql, isReplica: s.isReplica}
	if len(declaredTypes) > 0 {
		key.declaredTypes = fmt.Sprint(declaredTypes)
	}
	if statements := s.engine.statements.get(key); statements != nil {
		return statements, nil
	}
	defer func(startTime time.Time) {
		if err != nil {
			s.recordExecution(activity.NewUnparsedStatement(), startTime, &err)
		}
	}(time.Now())
	var parsed []parser.Statement
	sizeBytes := parser.EstimateMemory(sql) + int64(len(key.declaredTypes))
	if sizeBytes > maxSmallStatementBytes {
		parsed, err = s.parseLarge(ctx, sql, sizeBytes)
	} else if err = s.memory.addUntilSettled(sizeBytes); err == nil {
		parsed, err = parser.Parse(sql)
	}
	if err != nil {
		return nil, err
	}
	if len(parsed) == 0 {
		parsed = []parser.Statement{{}}
	}
	statements := make([]*statement, len(parsed))
	for i := range parsed {
		if s.isReplica {
			parser.MarkReplicated(parsed[i].Node)
		}
		statements[i] = newStatement(parsed[i], declaredTypes)
		statements[i].sizeBytes = sizeBytes / int64(len(parsed))
	}
	if sizeBytes <= maxSmallStatementBytes {
		s.engine.statements.add(key, statements)
	}
	return statements, nil
}

// parseLarge waits for an admission, which lasts until the statement has run. If ctx ends, it returns
// without waiting for the parser, whose memory stays charged until it ends.
func (s *Session) parseLarge(ctx context.Context, sql string, sizeBytes int64) ([]parser.Statement, error) {
	startTime, account := time.Now(), &admission.MemoryAccount{Pool: s.engine.config.Memory}
	s.memory.endAdmission()
	// After a stall, the statement gets what the pool still has.
	if account.Reserve(ctx, admission.Demand{SizeBytes: sizeBytes, StartTime: startTime, IsAdmission: true}) != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if err := account.Resize(sizeBytes); err != nil {
		account.Clear()
		return nil, err
	}
	if s.engine.parserPermits.Acquire(ctx) != nil {
		account.Clear()
		return nil, context.Cause(ctx)
	}
	type result struct {
		parsed []parser.Statement
		err    error
	}
	results := make(chan result)
	s.engine.parsers.Go(func() {
		parsed, err := parser.Parse(sql)
		s.engine.parserPermits.Release()
		select {
		case results <- result{parsed, err}:
		case <-ctx.Done():
			account.Clear()
		}
	})
	select {
	case received := <-results:
		if s.memory.largeStatements = append(s.memory.largeStatements, account); received.err == nil {
			s.parseDuration = time.Since(startTime)
		}
		return received.parsed, received.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// statementCache maps SQL text to statements. It keeps what was used during the current or the
// previous generation, which approximates LRU without a list to update on each hit.
type statementCache struct {
	// generationBytes is the memory at which a generation ends.
	generationBytes int64

	mu                sync.Mutex
	current, previous map[statementKey][]*statement
	currentBytes      int64
	// largePlans lists, oldest first, the statements whose plans are much larger than their texts suggest.
	largePlans     []largePlan
	largePlanBytes int64
	// relationBytes is the size of the relations of all plans since the last scan of dropOutdatedPlans.
	relationBytes int64
}

// dropOutdatedPlans follows each new plan. Once the plans may hold a generation's size in replaced definitions, it drops those of other snapshots.
func (c *statementCache) dropOutdatedPlans(newest *cachedPlan) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, relation := range newest.relations {
		c.relationBytes += relation.EstimateMemory()
	}
	if c.relationBytes <= c.generationBytes {
		return
	}
	c.relationBytes = 0
	for _, generation := range []map[statementKey][]*statement{c.current, c.previous} {
		for _, statements := range generation {
			for _, statement := range statements {
				if cached := statement.lastPlan.Load(); cached != nil && cached.snapshot != newest.snapshot {
					statement.lastPlan.Store(nil)
				}
			}
		}
	}
}

type largePlan struct {
	statement weak.Pointer[statement]
	sizeBytes int64
}

// addLargePlan records the plan of planned, and drops older ones beyond the size of a generation. They are planned again when needed.
func (c *statementCache) addLargePlan(planned *statement, sizeBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.largePlans = append(c.largePlans, largePlan{weak.Make(planned), sizeBytes})
	for c.largePlanBytes += sizeBytes; c.largePlanBytes > c.generationBytes && len(c.largePlans) > 1; c.largePlans = c.largePlans[1:] {
		if oldest := c.largePlans[0].statement.Value(); oldest != nil && oldest != planned {
			oldest.lastPlan.Store(nil)
		}
		c.largePlanBytes -= c.largePlans[0].sizeBytes
	}
}

type statementKey struct {
	sql, declaredTypes string
	isReplica          bool
}

func (c *statementCache) get(key statementKey) []*statement {
	c.mu.Lock()
	defer c.mu.Unlock()
	statements := c.current[key]
	if statements == nil {
		if statements = c.previous[key]; statements != nil {
			c.addLocked(key, statements)
		}
	}
	return statements
}

func (c *statementCache) add(key statementKey, statements []*statement) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.addLocked(key, statements)
}

func (c *statementCache) addLocked(key statementKey, statements []*statement) {
	if c.current == nil || c.currentBytes > c.generationBytes {
		c.previous, c.current, c.currentBytes = c.current, map[statementKey][]*statement{}, 0
	}
	c.current[key] = statements
	c.currentBytes += int64(len(statements)) * (statements[0].sizeBytes + objectBytes)
}
