package sqltest

import (
	"regexp"
	"strings"
	"testing"
)

// A script for all layouts creates each table with PARTITION BY RANGE (id), and no partition. It gives the table's name the
// suffix _own where a partition could take its place: to define an index, a check or a default, and to rely on one.
var partitionedTablePattern = regexp.MustCompile(`(?s)CREATE TABLE (\w+) .* PARTITION BY RANGE \(id\)$`)

// tableLayouts converts a statement of such a script.
var tableLayouts = map[string]func(sql string) []string{
	"plain": func(sql string) []string {
		return []string{strings.ReplaceAll(strings.TrimSuffix(sql, " PARTITION BY RANGE (id)"), "_own", "")}
	},
	"parent":    func(sql string) []string { return addPartitions(strings.ReplaceAll(sql, "_own", "")) },
	"partition": addPartitions,
}

// addPartitions returns sql, followed by two partitions if it creates a table. That with the suffix _own has the IDs below 100.
func addPartitions(sql string) []string {
	match := partitionedTablePattern.FindStringSubmatch(sql)
	if match == nil {
		return []string{sql}
	}
	return []string{
		sql, "CREATE TABLE " + match[1] + "_own PARTITION OF " + match[1] + " FOR VALUES FROM (MINVALUE) TO (100)",
		"CREATE TABLE " + match[1] + "_rest PARTITION OF " + match[1] + " DEFAULT",
	}
}

// runInEachLayout passes a new reference and subject, and the conversion of a layout, to test.
func runInEachLayout(t *testing.T, test func(t *testing.T, reference, subject engine, convert func(string) []string)) {
	t.Parallel()
	for name, convert := range tableLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, startReference(t), startCluster(t).withSegments, convert)
		})
	}
}

func TestSchemaChangesInEachLayout(t *testing.T) {
	const path = "testdata/sessions/layouts.sql"
	runInEachLayout(t, func(t *testing.T, reference, subject engine, convert func(string) []string) {
		var statements []scriptStatement
		for _, s := range readScript(t, path) {
			for _, s.sql = range convert(s.sql) {
				statements = append(statements, s)
			}
		}
		compareStatements(t, path, statements, reference, subject)
	})
}

func TestDefinitionsOfOnePartition(t *testing.T) { compareOnCluster(t, "partition_own_definitions") }

func TestSequenceTypes(t *testing.T) { compareOnCluster(t, "sequence_types") }
