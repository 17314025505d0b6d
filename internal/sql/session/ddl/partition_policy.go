package ddl

import (
	"context"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/tablepartition"
	"tessel/internal/types"
)

// The storage parameters of a partition policy.
const (
	intervalOption  = "partition_interval"
	retentionOption = "partition_retention"
	premakeOption   = "partition_premake"
)

const defaultPremakeCount, maxPremakeCount = 3, 1000

// splitPolicyOptions separates the storage parameters of a partition policy from the others.
func splitPolicyOptions(options []*pg.Node) (policyOptions []*pg.DefElem, others []*pg.Node) {
	for _, option := range options {
		if element := option.GetDefElem(); element.Defnamespace == "" && slices.Contains([]string{intervalOption, retentionOption, premakeOption}, element.Defname) {
			policyOptions = append(policyOptions, element)
		} else {
			others = append(others, option)
		}
	}
	return policyOptions, others
}

// setPolicy applies the options of WITH or SET, or with isReset those of RESET. A reset of the interval removes the policy.
func (b *tableBuilder) setPolicy(options []*pg.DefElem, isReset bool) error {
	key := b.table.PartitionKey
	switch {
	case len(options) == 0:
		return nil
	case key == nil:
		return sqlerror.New(sqlerror.InvalidParameterValue, "parameter %q requires a partitioned table", options[0].Defname)
	case b.relation.IsTemporary():
		return sqlerror.Unsupported("a partition policy of a temporary table")
	}
	policy := schema.PartitionPolicy{PremakeCount: defaultPremakeCount}
	if key.Policy != nil {
		policy = *key.Policy
	}
	for _, option := range options {
		if err := setPolicyOption(&policy, option, isReset); err != nil {
			return err
		}
	}
	b.table.PartitionKey = &schema.PartitionKey{ColumnID: key.ColumnID}
	if isReset && policy.Interval == (types.Interval{}) {
		return nil
	}
	b.table.PartitionKey.Policy = &policy
	return tablepartition.CheckPolicy(&policy, b.table.Columns[b.table.GetPartitionKeyOrdinal()].Type)
}

func setPolicyOption(policy *schema.PartitionPolicy, option *pg.DefElem, isReset bool) (err error) {
	text, err := parser.FormatBoolOption(option) // RESET has no value, and the checks below refuse "true".
	if err != nil {
		return err
	}
	if option.Defname == premakeOption {
		if policy.PremakeCount = defaultPremakeCount; !isReset {
			policy.PremakeCount, err = strconv.Atoi(text)
		}
		if err != nil || policy.PremakeCount < 1 || policy.PremakeCount > maxPremakeCount {
			return sqlerror.New(sqlerror.InvalidParameterValue, "parameter %q must be an integer from 1 to %d, not %q", premakeOption, maxPremakeCount, text)
		}
		return nil
	}
	target := map[string]*types.Interval{intervalOption: &policy.Interval, retentionOption: &policy.Retention}[option.Defname]
	if *target = (types.Interval{}); isReset {
		return nil
	}
	// A number without a unit would count as seconds.
	if value, err := types.ParseIntervalWithUnits(text); err == nil {
		*target = value
	}
	if *target == (types.Interval{}) || target.Months < 0 || target.Days < 0 || target.Microseconds < 0 {
		return sqlerror.New(sqlerror.InvalidParameterValue, "parameter %q must be a positive interval with a unit, not %q", option.Defname, text)
	}
	return nil
}

// createPolicyPartitions creates the partitions that the policy of the table with parentID, if it has one, requires now.
func (e *Executor) createPolicyPartitions(ctx context.Context, parentID keys.TableID) error {
	parent := e.Editor.Snapshot().LookupID(parentID)
	if !parent.IsPartitioned() || parent.Table.PartitionKey.Policy == nil {
		return nil
	}
	for _, missing := range e.Editor.Snapshot().GetPartitioned(parent).ListMissingRanges(e.Editor.GetTime()) {
		if err := e.createPolicyPartition(ctx, parent, missing); err != nil {
			return err
		}
	}
	return nil
}

func (e *Executor) createPolicyPartition(ctx context.Context, parent *catalog.Relation, missing tablepartition.MissingRange) error {
	name := chooseName(parent.Name, nil, missing.Suffix, func(name string) bool { return e.Editor.Snapshot().HasName(parent.Schema, name) })
	builder, err := e.beginTable(ctx, &pg.RangeVar{Schemaname: parent.Schema, Relname: name}, false, pg.OnCommitAction_ONCOMMIT_NOOP)
	if err != nil {
		return err
	}
	builder.relation.Owner = parent.Owner
	if err := builder.inheritTable(ctx, parent, schema.PartitionBound{ParentID: parent.ID, Low: missing.Low, High: missing.High}); err != nil {
		return err
	}
	return builder.finish()
}
