package harness

import "fmt"

// FormatWideTable returns the statement that creates a table with 200 text columns, whose statistics take 1.4 MB when they are stored.
func FormatWideTable(name string) string {
	var columns string
	for i := range 200 {
		columns += fmt.Sprintf(", lpad((id * 1000 + %d)::text, 64, 'x') c%[1]d", i)
	}
	return "CREATE TABLE " + name + " AS SELECT id" + columns + " FROM generate_series(1, 110) id"
}
