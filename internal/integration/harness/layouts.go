package harness

import (
	"fmt"
	"testing"
	"testing/synctest"

	"tessel/internal/testcluster"
)

// Layout is what the name of a test's table denotes.
type Layout string

// The layouts.
const (
	PlainTable Layout = "plain"
	// ParentTable has the partitions NAME_low, with the keys below 2, and NAME_high.
	ParentTable Layout = "parent"
	// PartitionTable is the only partition of NAME_parent.
	PartitionTable Layout = "partition"
)

var (
	// Layouts lists them all.
	Layouts = []Layout{PlainTable, ParentTable, PartitionTable}
	// TopLayouts allow changes of columns.
	TopLayouts = []Layout{PlainTable, ParentTable}
	// StoredLayouts allow any unique key, and builds that block no writer.
	StoredLayouts = []Layout{PlainTable, PartitionTable}
)

// FormatCreateTable returns the statements that create a table with the layout. keyName is an integer column of each of its unique keys.
func (l Layout) FormatCreateTable(name, columns, keyName string) string {
	return fmt.Sprintf(map[Layout]string{
		PlainTable: "CREATE TABLE %[1]s (%[2]s)",
		ParentTable: `CREATE TABLE %[1]s (%[2]s) PARTITION BY RANGE (%[3]s);
			CREATE TABLE %[1]s_low PARTITION OF %[1]s FOR VALUES FROM (MINVALUE) TO (2); CREATE TABLE %[1]s_high PARTITION OF %[1]s FOR VALUES FROM (2) TO (MAXVALUE)`,
		PartitionTable: "CREATE TABLE %[1]s_parent (%[2]s) PARTITION BY RANGE (%[3]s); CREATE TABLE %[1]s PARTITION OF %[1]s_parent DEFAULT",
	}[l], name, columns, keyName)
}

// ListNames returns the names through which a statement reaches the row with the key 1 of the table called name. The first is that of its top table.
func (l Layout) ListNames(name string) []string {
	return map[Layout][]string{PlainTable: {name}, ParentTable: {name, name + "_low"}, PartitionTable: {name + "_parent", name}}[l]
}

// RunInEachLayout is RunOnCluster once for each layout.
func RunInEachLayout(t *testing.T, test func(*testing.T, Fixture, Layout)) {
	t.Parallel()
	for _, layout := range Layouts {
		t.Run(string(layout), func(t *testing.T) { RunOnCluster(t, func(t *testing.T, f Fixture) { test(t, f, layout) }) })
	}
}

// RunWithAccountLayouts is RunOnCluster once for each of layouts, which the table accounts then has.
func RunWithAccountLayouts(t *testing.T, layouts []Layout, test func(*testing.T, Fixture)) {
	t.Parallel()
	for _, layout := range layouts {
		t.Run(string(layout), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := StartFixture(t, testcluster.Options{MetaCount: 1})
				f.First.Run(layout.FormatCreateTable("accounts", accountColumns, "id") + "; " + insertAccounts)
				test(t, f)
			})
		})
	}
}
