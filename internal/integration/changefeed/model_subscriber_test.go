package changefeed_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"tessel/internal/workload/feed"
)

// modelRow has the text of each column that is not NULL.
type modelRow map[string]string

// modelTable is a subscriber's table. It refuses whatever a strict subscriber does: a missing row or column, and a duplicate.
type modelTable struct {
	rows []modelRow
	// hasKey is set if id and code are unique for each day.
	hasKey bool
	// amountName is the present name of the column that modelRow calls "amount".
	amountName string
}

func (m *modelTable) convertRow(relation *pglogrepl.RelationMessage, values feed.Row, allowsEarlierName bool) (modelRow, error) {
	row := modelRow{}
	for i, value := range values {
		name := relation.Columns[i].Name
		if strings.HasPrefix(name, "amount") {
			if name != m.amountName && !allowsEarlierName {
				return nil, fmt.Errorf("the column %s is called %s", name, m.amountName)
			}
			name = "amount"
		}
		if value != nil {
			row[name] = *value
		}
	}
	return row, nil
}

func (m *modelTable) findRow(identity modelRow) int {
	return slices.IndexFunc(m.rows, func(row modelRow) bool {
		return m.hasKey && row["id"] == identity["id"] && row["day"] == identity["day"] || maps.Equal(row, identity)
	})
}

func (m *modelTable) apply(change feed.Change, allowsEarlierName bool) error {
	if change.Type == pglogrepl.MessageTypeTruncate {
		m.rows = nil
		return nil
	}
	row, err := m.convertRow(change.Relation, change.Row, allowsEarlierName)
	identity := row
	if err == nil && change.Previous != nil {
		identity, err = m.convertRow(change.Relation, change.Previous, allowsEarlierName)
	}
	if err != nil {
		return err
	}
	if change.Type != pglogrepl.MessageTypeInsert {
		index := m.findRow(identity)
		if index < 0 {
			return fmt.Errorf("the row %v is missing", identity)
		}
		m.rows = slices.Delete(m.rows, index, index+1)
	}
	if change.Type == pglogrepl.MessageTypeDelete {
		return nil
	} else if m.hasKey && (m.findRow(row) >= 0 || row["code"] != "" && slices.ContainsFunc(m.rows, func(other modelRow) bool { return other["code"] == row["code"] && other["day"] == row["day"] })) {
		return fmt.Errorf("the row %v is a duplicate", row)
	}
	m.rows = append(m.rows, row)
	return nil
}

// formatRows returns sorted lines in the format of harness.Client.Run.
func (m *modelTable) formatRows() (lines []string) {
	for _, row := range m.rows {
		var values []string
		for _, name := range []string{"day", "id", "amount", "code"} {
			values = append(values, cmp.Or(row[name], "NULL"))
		}
		lines = append(lines, strings.Join(values, "|"))
	}
	return slices.Sorted(slices.Values(lines))
}
