package session

import (
	"slices"
	"strings"
	"unicode"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/tablelock"
)

// A schema change should fail no writer whose statements it has not affected. So a rerun ignores the differences that the
// client could also have met without that change, and repeats the sequence values that the client may have received.

// keepEarlyQuery reports whether the rerun can omit logged, a query whose rows the client had before the transaction's first write.
// At READ COMMITTED, no lock has kept those rows current, so they need only be from the same data.
func (s *Session) keepEarlyQuery(logged loggedStatement) bool {
	t := &s.transaction
	if logged.earlyReadTS == 0 || !logged.writer.IsSent() || s.tableLocks.IsHolder() {
		return false
	}
	var reads []tablelock.TableRead
	for _, used := range logged.plan.relations {
		if used.Table != nil {
			reads = append(reads, tablelock.TableRead{Table: used, ReadTS: logged.earlyReadTS, Catalog: logged.earlyCatalog})
		}
	}
	if t.checkReadsBeforeWrite(reads, logged.partitionReads) != nil {
		return false
	}
	t.tableReads = append(t.tableReads, reads...)
	for _, partition := range logged.partitionReads.List() {
		t.getPartitionReads().Add(partition, logged.earlyCatalog)
	}
	t.logStatement(logged.call, &execution{call: logged.call, outcome: logged.outcome, writer: logged.writer}, logged.tag)
	return true
}

// markEarlyQuery sets outcome.earlyReadTS if keepEarlyQuery may apply to the run of planned.
func (x *execution) markEarlyQuery(planned *cachedPlan) {
	if x.plan != nil && x.prepared.statement.isData() && planned.Write == nil && len(planned.Steps) == 0 && len(planned.ListLocks()) == 0 && !planned.HasStatefulCalls &&
		!x.session.tableLocks.IsWriter() && !x.snapshot.HasUncommittedChanges() && hasStatementSnapshots(x.settings) {
		x.earlyReadTS, x.earlyCatalog = x.getReadTS(), x.snapshot
	}
}

// maxDrawnRangeCount bounds the ranges of results of nextval that the rerun of one statement repeats.
const maxDrawnRangeCount = 256

// drawnRange has count consecutive values of sequence, from first on.
type drawnRange struct {
	sequence     *catalog.Relation
	first, count int64
}

func (x *execution) recordDrawnValue(sequence *catalog.Relation, value int64) {
	x.session.mu.Lock()
	defer x.session.mu.Unlock()
	index := len(x.drawnValues) - 1
	for index >= 0 && x.drawnValues[index].sequence.ID != sequence.ID {
		index--
	}
	if index >= 0 {
		if last := &x.drawnValues[index]; last.sequence == sequence && value == last.first+last.count*sequence.Sequence.Increment {
			last.count++
			return
		}
	}
	if len(x.drawnValues) < maxDrawnRangeCount {
		x.drawnValues = append(x.drawnValues, drawnRange{sequence, value, 1})
	}
}

// takeRepeatedValue returns the next value of sequence in the statement's first run, if no setval or change has followed.
// No other transaction has received that value.
func (x *execution) takeRepeatedValue(sequence *catalog.Relation) (value int64, isRepeated bool) {
	x.session.mu.Lock()
	defer x.session.mu.Unlock()
	index := slices.IndexFunc(x.repeatedValues, func(drawn drawnRange) bool { return drawn.sequence.ID == sequence.ID && drawn.count > 0 })
	if index < 0 {
		return 0, false
	}
	drawn := &x.repeatedValues[index]
	value, drawn.first, drawn.count = drawn.first, drawn.first+drawn.sequence.Sequence.Increment, drawn.count-1
	return value, x.snapshot.WithoutUncommittedChanges().HasDefinitions([]*catalog.Relation{drawn.sequence, sequence})
}

// maxUntruncatedNameBytes is the length from which a name may be the start of a longer word.
const maxUntruncatedNameBytes = 60

// haveSameNamedColumns reports whether two definitions of a table agree in the columns that parsed can use.
// It requires that the plan does not use all columns.
func haveSameNamedColumns(current, previous *catalog.Relation, parsed *statement) bool {
	if insert := parsed.query.GetInsertStmt(); current.Table == nil || previous.Table == nil || insert != nil && len(insert.Cols) == 0 {
		return false
	}
	text := strings.ToLower(parsed.Source)
	isSeparator := func(character rune) bool {
		return character != '_' && !unicode.IsLetter(character) && !unicode.IsDigit(character)
	}
	words := strings.FieldsFunc(text, isSeparator)
	listNamedBindings := func(table *catalog.Relation) (named []string) {
		for ordinal, binding := range table.ListColumnBindings() {
			name := strings.ToLower(table.Table.Columns[ordinal].Name)
			if strings.ContainsFunc(name, isSeparator) || strings.Contains(text, `u&"`) || len(name) >= maxUntruncatedNameBytes || slices.Contains(words, name) {
				named = append(named, binding)
			}
		}
		return named
	}
	return slices.Equal(listNamedBindings(current), listNamedBindings(previous))
}
