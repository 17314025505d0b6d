package system

import (
	"context"
	"maps"
	"slices"
	"strings"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// Procedure is the target of a CALL. It returns once its change is complete, and is not transactional.
type Procedure struct {
	ArgumentTypes []types.Type
	// KeyValueType, if it is set, is the type of one or more further arguments, which hold primary key values.
	KeyValueType *types.Type
	// OptionNames has the text arguments that may follow, by name only. Run gets each of them, and "" for an absent one.
	OptionNames []string
	// Run is never called with a NULL.
	Run func(state State, arguments []types.Datum) error
}

// LookupProcedure returns the procedure with a qualified name that takes argumentCount positional arguments.
func (r *Registry) LookupProcedure(qualifiedName []string, argumentCount int) (*Procedure, error) {
	name := strings.Join(qualifiedName, ".")
	procedure := r.procedures[name]
	if procedure == nil {
		return nil, sqlerror.New(sqlerror.UndefinedFunction, "procedure %s does not exist", name).
			WithHint("The procedures are %s.", strings.Join(slices.Sorted(maps.Keys(r.procedures)), ", "))
	}
	if extraCount := argumentCount - len(procedure.ArgumentTypes); extraCount < 0 || (extraCount > 0) != (procedure.KeyValueType != nil) {
		return nil, sqlerror.New(sqlerror.UndefinedFunction, "procedure %s does not take %d arguments", name, argumentCount)
	}
	return procedure, nil
}

func defineProcedures() map[string]*Procedure {
	changeRegion := func(change func(*metaclient.Client, context.Context, protocol.RegionID) error) *Procedure {
		return &Procedure{ArgumentTypes: []types.Type{types.Int8}, Run: func(state State, arguments []types.Datum) error {
			return change(state.Cluster().Meta, state.Context(), protocol.RegionID(arguments[0].Int()))
		}}
	}
	setStoreMode := func(mode protocol.StoreMode) *Procedure {
		return &Procedure{ArgumentTypes: []types.Type{types.Text}, Run: func(state State, arguments []types.Datum) error {
			return state.Cluster().Meta.SetStoreMode(state.Context(), arguments[0].Text(), mode)
		}}
	}
	procedures := map[string]*Procedure{
		"tessel.start_drain":        setStoreMode(protocol.StoreMode_STORE_MODE_DRAIN),
		"tessel.start_decommission": setStoreMode(protocol.StoreMode_STORE_MODE_DECOMMISSION),
		"tessel.create_snapshot":    {ArgumentTypes: []types.Type{types.Text}, Run: createSnapshot},
		"tessel.drop_snapshot":      {ArgumentTypes: []types.Type{types.Text}, Run: dropSnapshot},
		"tessel.set_retention":      {ArgumentTypes: []types.Type{types.IntervalType}, Run: setRetention},
		"tessel.verify_replicas":    {ArgumentTypes: []types.Type{types.Bool}, Run: verifyReplicas},
		"tessel.repair_region":      {ArgumentTypes: []types.Type{types.Int8, types.Text}, Run: repairRegion},
		"tessel.resume_store":       setStoreMode(protocol.StoreMode_STORE_MODE_ACTIVE),
		"tessel.split_region":       changeRegion((*metaclient.Client).SplitRegion),
		"tessel.merge_region":       changeRegion((*metaclient.Client).MergeRegion),
		"tessel.move_region":        changeRegion((*metaclient.Client).MoveRegion),
		"tessel.transfer_leader":    {ArgumentTypes: []types.Type{types.Int8, types.Text}, Run: transferLeader},
		"tessel.split_at":           {ArgumentTypes: []types.Type{types.Text}, KeyValueType: new(types.Text), Run: splitAt},
		"tessel.split_at_keys":      {ArgumentTypes: []types.Type{types.Text}, KeyValueType: new(types.Text.Array()), Run: splitAtKeys},
		"tessel.presplit":           {ArgumentTypes: []types.Type{types.Text, types.Int8}, KeyValueType: new(types.Text), Run: presplitTable},
		"tessel.scatter":            {ArgumentTypes: []types.Type{types.Text}, Run: scatterTable},
	}
	maps.Copy(procedures, defineBackupProcedures())
	return procedures
}

func transferLeader(state State, arguments []types.Datum) error {
	return state.Cluster().Meta.TransferLeader(state.Context(), protocol.RegionID(arguments[0].Int()), arguments[1].Text())
}

func resolveTable(state State, name string) (*catalog.Relation, error) {
	oid, err := resolveRelationName(state, name)
	if err != nil {
		return nil, err
	}
	if relation := findRelation(state, oid); relation != nil && relation.Table != nil {
		return relation, nil
	}
	return nil, sqlerror.New(sqlerror.WrongObjectType, "%q is not a table", name)
}

func scatterTable(state State, arguments []types.Datum) error {
	relation, err := resolveTable(state, arguments[0].Text())
	if err != nil {
		return err
	}
	for _, span := range listRowSpans(state, relation) {
		if err := state.Cluster().Meta.Scatter(state.Context(), span); err != nil {
			return err
		}
	}
	return nil
}
