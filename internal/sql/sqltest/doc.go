// Package sqltest compares Tessel's SQL with a real PostgreSQL. It has only tests.
//
// Each test sends the same statements to both, and compares column names, column
// types, rows and SQLSTATEs. The statements come from three sources: the scripts in
// testdata, a seeded query generator, and files in the sqllogictest format.
//
// Tessel runs in two forms. The memory engine is the planner and the executor over
// exectest tables; it draws new row count estimates, page boundaries and vector
// layouts for every statement, so one query exercises many plans. The cluster engine
// is a whole cluster behind the wire protocol, with tables split into many regions.
//
//	go test ./internal/sql/sqltest -run Generated -seed 7 -queries 100000
//	go test ./internal/sql/sqltest -run LogicFiles -logic-directory DIR
package sqltest
