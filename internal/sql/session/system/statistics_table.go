package system

import (
	"tessel/internal/schema"
	"tessel/internal/sql/statistics"
	"tessel/internal/types"
)

func defineStatisticsTable() *Table {
	return defineTable(catalogSchema, "pg_stats", `schemaname name, tablename name, attname name, inherited bool=f, null_frac float4,
		avg_width int4, n_distinct float4, most_common_vals text, most_common_freqs _float4, histogram_bounds text, correlation float4`,
		listForClasses(listTables, func(state State, table class) (rows []row) {
			if !state.IsSuperuser() {
				return nil
			}
			sampled := state.Cluster().Catalog.Estimator.GetEstimate(state.Context(), table.table, new(int64)).Statistics
			for _, column := range table.table.Columns {
				if sampled != nil && sampled.Columns[column.ID] != nil && !column.IsHidden {
					rows = append(rows, describeStatistics(state, table, column, sampled.Columns[column.ID]))
				}
			}
			return rows
		}))
}

func describeStatistics(state State, table class, column schema.Column, values *statistics.Column) row {
	formatList := func(list []types.Datum) any {
		if len(list) == 0 {
			return nil
		}
		return types.NewString(types.FormatText(column.Type.WithoutModifier().Array(), types.NewArray(list), state.Settings().TimeZone))
	}
	described := row{
		"schemaname": table.schemaName, "tablename": table.name, "attname": column.Name, "histogram_bounds": formatList(values.Bounds),
		"null_frac": float64(float32(values.NullFraction)), "n_distinct": float64(float32(values.DistinctCount)),
	}
	var commonValues, fractions []types.Datum
	for _, common := range values.CommonValues {
		commonValues, fractions = append(commonValues, common.Value), append(fractions, types.NewFloat(float64(float32(common.Fraction))))
	}
	if commonValues != nil {
		described["most_common_vals"], described["most_common_freqs"] = formatList(commonValues), types.NewArray(fractions)
	}
	return described
}
