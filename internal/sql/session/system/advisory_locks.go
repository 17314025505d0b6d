package system

import (
	"slices"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/sql/advisory"
	"tessel/internal/types"
)

// AdvisoryCall is a call of a function of advisory locks.
type AdvisoryCall struct {
	// Request has no Mode for pg_advisory_unlock_all.
	advisory.Request
	IsUnlock bool
}

func defineAdvisoryFunctions() []*expr.Function {
	functions := defineAdvisoryFunction("pg_advisory_unlock_all", "void", AdvisoryCall{IsUnlock: true})
	for _, name := range []string{"pg_advisory_lock", "pg_advisory_xact_lock", "pg_try_advisory_lock", "pg_try_advisory_xact_lock", "pg_advisory_unlock"} {
		call, result := AdvisoryCall{IsUnlock: strings.HasSuffix(name, "unlock")}, "void"
		if call.IsTry, call.IsTransactionLevel = strings.Contains(name, "try"), strings.Contains(name, "xact"); call.IsTry || call.IsUnlock {
			result = "bool"
		}
		sharedCall := call
		call.Mode, sharedCall.Mode = advisory.Exclusive, advisory.Shared
		functions = slices.Concat(functions, defineAdvisoryFunction(name, result, call), defineAdvisoryFunction(name+"_shared", result, sharedCall))
	}
	return functions
}

func defineAdvisoryFunction(name, result string, template AdvisoryCall) []*expr.Function {
	signatures := name + "(int8) " + result + "!; " + name + "(int4, int4) " + result + "!"
	if template.Mode == 0 {
		signatures = name + "() " + result + "!"
	}
	return defineFunctions(signatures, func(state State, arguments []types.Datum) (any, error) {
		call := template
		if len(arguments) == 1 {
			call.Key = advisory.Key{Value: arguments[0].Int()}
		} else if len(arguments) == 2 {
			call.Key = advisory.Key{Value: arguments[0].Int()<<32 | int64(uint32(arguments[1].Int())), IsPair: true}
		}
		isDone, err := state.CallAdvisory(call)
		if result == "void" {
			return types.NewString(""), err
		}
		return isDone, err
	})
}

func defineAdvisoryLockTable() *Table {
	return defineTable(clusterSchema, "advisory_locks", `key int8, key1 int4, key2 int4, mode text, pid int4`, func(state State) (rows []row, err error) {
		locks, err := advisory.ListLocks(state.Context(), state.Cluster().Transactions)
		for _, lock := range locks {
			values := row{"key": lock.Key.Value, "mode": "exclusive", "pid": int64(lock.ProcessID)}
			if lock.Key.IsPair {
				values["key"], values["key1"], values["key2"] = nil, lock.Key.Value>>32, int64(int32(lock.Key.Value))
			}
			if lock.Mode == advisory.Shared {
				values["mode"] = "shared"
			}
			rows = append(rows, values)
		}
		return rows, err
	})
}
