package changefeed

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"tessel/internal/changefeed/publication"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
)

// comparison is the difference between the rows of two prefixes of a table, whose keys may be stored in different ways.
type comparison struct {
	// deleted reads the same prefix as previous. It sends the rows that current lacks.
	previous, deleted, current *source
	// startsBeforeCommit is set if previous is read before the window, and not after it.
	startsBeforeCommit bool
	// sharesKeys is set if a row has the same stored key, which may be a hidden one, under both prefixes.
	sharesKeys bool
}

// comparedRow is a published row, with the number of its occurrences in current less that in previous.
type comparedRow struct {
	content           []byte
	previous, current storedRow
	balance           int
}

// compare sorts the rows of both sides by their key and content, and adds the changes between them to the window.
func (w *window) compare(ctx context.Context, stores changeReader, c comparison) error {
	rows := w.newSorter()
	defer rows.close()
	previousTS := w.throughTS
	if c.startsBeforeCommit {
		previousTS = w.afterTS
	}
	if err := c.addRows(ctx, stores, rows, c.previous, previousTS, false); err != nil {
		return err
	} else if err := c.addRows(ctx, stores, rows, c.current, w.throughTS, true); err != nil {
		return err
	}
	group := rowGroup{comparison: c, encoder: changeEncoder{window: w}, hasUpdates: c.sharesKeys || publication.ListKeyOrdinals(c.current.target.Table) != nil}
	err := rows.visitSorted(func(next *record) error { return cmp.Or(ctx.Err(), group.add(next)) })
	if err == nil {
		err = group.encodeChanges()
	}
	return cmp.Or(err, group.encoder.flush())
}

// addRows adds a record for each row. Its message has four fields: a key and a content that both sides share,
// and the stored key and value. Its updateNumber is 1 with isCurrent.
func (c comparison) addRows(ctx context.Context, stores changeReader, rows *sorter, from *source, readTS protocol.Timestamp, isCurrent bool) error {
	keyTable := table{Relation: from.target.Relation, ordinals: publication.ListKeyOrdinals(from.target.Table)}
	format := valueFormat{zone: time.UTC}
	return stores.read(ctx, []keys.Span{keys.TableSpan(from.getPrefix())}, 0, readTS, func(changes []byte) error {
		var records []record
		var environment expr.Environment
		err := mvcc.VisitChanges(changes, func(change mvcc.Change) error {
			row, _, err := storedRow{from, change.Key, change.Row}.decode(&environment, 0)
			if err != nil {
				return err
			}
			var message []byte
			key := change.Key[keys.TablePrefixLength:]
			if !c.sharesKeys {
				key = format.appendTuple(nil, newTuple, &keyTable, row)
			}
			content := append(format.appendTuple(nil, newTuple, from.target, row), byte(from.target.listSelectingActions(&environment, row)))
			for _, field := range [][]byte{key, content, change.Key, change.Row} {
				message = append(binary.BigEndian.AppendUint32(message, uint32(len(field))), field...)
			}
			next := record{tableIndex: noTable, message: message}
			if isCurrent {
				next.updateNumber = 1
			}
			records = append(records, next)
			return nil
		})
		if err != nil {
			return err
		}
		return rows.add(records)
	})
}

// rowGroup collects the successive rows of a comparison that have one key. All rows of a table without a key form one group.
type rowGroup struct {
	comparison
	encoder changeEncoder
	// hasUpdates is set if the table has a key.
	hasUpdates bool
	key        []byte
	// rows differ in their content.
	rows []comparedRow
}

func (g *rowGroup) add(next *record) (err error) {
	var fields [4][]byte
	for i, rest := 0, next.message; i < len(fields); i++ {
		end := 4 + binary.BigEndian.Uint32(rest)
		fields[i], rest = rest[4:end], rest[end:]
	}
	if isSameKey := bytes.Equal(fields[0], g.key); !isSameKey || !bytes.Equal(fields[1], g.rows[len(g.rows)-1].content) {
		if !isSameKey || len(g.rows) == 2 { // An update has two contents, and a key that is new may have had any number.
			err = g.encodeChanges()
		}
		g.key, g.rows = fields[0], append(g.rows, comparedRow{content: fields[1]})
	}
	if row := &g.rows[len(g.rows)-1]; next.updateNumber == 0 {
		row.previous, row.balance = storedRow{g.previous, fields[2], fields[3]}, row.balance-1
	} else {
		row.current, row.balance = storedRow{g.current, fields[2], fields[3]}, row.balance+1
	}
	return err
}

// encodeChanges empties the group.
func (g *rowGroup) encodeChanges() (err error) {
	rows, commitTS := g.rows, g.encoder.throughTS
	g.rows = g.rows[:0]
	slices.SortFunc(rows, func(a, b comparedRow) int { return a.balance - b.balance })
	if len(rows) == 2 && rows[0].balance == -1 && rows[1].balance == 1 && g.hasUpdates {
		return g.encoder.encodeChange(commitTS, catalog.PublishUpdate, rows[0].previous, rows[1].current)
	}
	for _, row := range rows {
		for row.previous.from = g.deleted; row.balance < 0 && err == nil; row.balance++ {
			err = g.encoder.encodeChange(commitTS, catalog.PublishDelete, row.previous, storedRow{})
		}
		for ; row.balance > 0 && err == nil; row.balance-- {
			err = g.encoder.encodeChange(commitTS, catalog.PublishInsert, storedRow{}, row.current)
		}
	}
	return err
}
