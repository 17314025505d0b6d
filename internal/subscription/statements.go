package subscription

import (
	"context"
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/credentials"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// Executor runs the statements on subscriptions, each in transactions of its own.
type Executor struct {
	Catalog *catalog.Catalog
	// HasRow tells whether a query has a result, also in a table whose copy is incomplete.
	HasRow     func(sql string) (bool, error)
	SendNotice func(*sqlerror.Error)
}

// GetCommand returns the command tag of node, or "" if it is no statement on a subscription.
func GetCommand(node *pg.Node) string {
	switch {
	case node.GetCreateSubscriptionStmt() != nil:
		return "CREATE SUBSCRIPTION"
	case node.GetDropSubscriptionStmt() != nil:
		return "DROP SUBSCRIPTION"
	case node.GetAlterSubscriptionStmt() != nil, node.GetAlterOwnerStmt().GetObjectType() == pg.ObjectType_OBJECT_SUBSCRIPTION:
		return "ALTER SUBSCRIPTION"
	default:
		return ""
	}
}

// Execute runs node, for which GetCommand is not "".
func (e *Executor) Execute(ctx context.Context, node *pg.Node) error {
	switch statement := node.Node.(type) {
	case *pg.Node_CreateSubscriptionStmt:
		return e.create(ctx, statement.CreateSubscriptionStmt)
	case *pg.Node_DropSubscriptionStmt:
		return e.drop(ctx, statement.DropSubscriptionStmt)
	case *pg.Node_AlterSubscriptionStmt:
		return e.alter(ctx, statement.AlterSubscriptionStmt)
	}
	if node.GetAlterOwnerStmt().Newowner.Rolename != credentials.Administrator {
		return sqlerror.Unsupported("an owner of a subscription other than %s", credentials.Administrator)
	}
	_, err := e.load(ctx, node.GetAlterOwnerStmt().Object.GetString_().Sval)
	return err
}

func find(subscriptions []*catalog.Subscription, name string) (*catalog.Subscription, error) {
	index := slices.IndexFunc(subscriptions, func(subscription *catalog.Subscription) bool { return subscription.Name == name })
	if index < 0 {
		return nil, sqlerror.New(sqlerror.UndefinedObject, "subscription %q does not exist", name)
	}
	return subscriptions[index], nil
}

func (e *Executor) load(ctx context.Context, name string) (*catalog.Subscription, error) {
	subscriptions, _, err := e.Catalog.ListSubscriptions(ctx)
	if err != nil {
		return nil, err
	}
	return find(subscriptions, name)
}

// change stores what edit makes of the subscription called name, and ends its current run.
func (e *Executor) change(ctx context.Context, name string, edit func(*catalog.Subscription)) error {
	return e.changeWith(ctx, name, func(_ *catalog.Editor, subscription *catalog.Subscription) error {
		edit(subscription)
		return nil
	})
}

// changeWith is change for an edit that uses the catalog, or may fail.
func (e *Executor) changeWith(ctx context.Context, name string, edit func(*catalog.Editor, *catalog.Subscription) error) error {
	return e.Catalog.RunChange(ctx, func(_ context.Context, editor *catalog.Editor) error {
		subscriptions, err := editor.ListSubscriptions()
		if err != nil {
			return err
		}
		subscription, err := find(subscriptions, name)
		if err != nil {
			return err
		}
		if err := edit(editor, subscription); err != nil {
			return err
		} else if subscription.IsEnabled && subscription.SlotName == "" {
			return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "subscription %q cannot be enabled without a slot name", name)
		}
		return editor.PutSubscription(subscription)
	})
}

func (e *Executor) create(ctx context.Context, node *pg.CreateSubscriptionStmt) error {
	given, err := parseOptions(node.Options, "connect", "enabled", "create_slot", "copy_data", "slot_name")
	if err != nil {
		return err
	}
	connects := given.getBool("connect", true)
	createsSlot, copiesData := given.getBool("create_slot", connects), given.getBool("copy_data", connects)
	created := &catalog.Subscription{
		Name: node.Subname, ConnectionString: node.Conninfo, Publications: parser.ListNames(node.Publication),
		SlotName: given.getSlotName(node.Subname), IsEnabled: given.getBool("enabled", connects),
	}
	if !connects && (createsSlot || copiesData || created.IsEnabled) {
		return sqlerror.New(sqlerror.SyntaxError, "connect = false excludes enabled, create_slot and copy_data")
	} else if created.SlotName == "" && (createsSlot || created.IsEnabled) {
		return sqlerror.New(sqlerror.SyntaxError, "slot_name = NONE requires enabled = false and create_slot = false")
	} else if _, err := parseConnectionString(node.Conninfo); err != nil {
		return err
	} else if _, err := e.load(ctx, created.Name); err == nil {
		return newDuplicateError(created)
	}
	if !connects {
		return e.insert(ctx, created, &refreshPlan{publications: created.Publications})
	}
	source, err := Connect(ctx, created, true)
	if err != nil {
		return err
	}
	defer source.Disconnect()
	plan, err := e.planRefresh(ctx, source, created, nil, created.Publications, copiesData)
	if err != nil {
		return describeSourceError(err, "could not list the published tables")
	}
	if !createsSlot {
		// A slot that does not exist yet has its position recorded at the first connection.
		if confirmedLSN, err := source.ReadConfirmedLSN(ctx); err == nil {
			created.SlotLSN = uint64(confirmedLSN)
		}
		return e.insert(ctx, created, plan)
	}
	slotLSN, err := source.createSlot(ctx)
	if err != nil {
		return err
	}
	created.SlotLSN = uint64(slotLSN)
	err = e.insert(ctx, created, plan)
	if _, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err); err == nil || isUnknown {
		e.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "created replication slot %q on publisher", created.SlotName))
		return err
	}
	// An unused slot would fill the source's disk.
	cleanupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), terminateTimeout)
	defer cancel()
	return errors.Join(err, source.dropSlot(cleanupCtx))
}

func newDuplicateError(subscription *catalog.Subscription) error {
	return sqlerror.New(sqlerror.DuplicateObject, "subscription %q already exists", subscription.Name)
}

func (e *Executor) insert(ctx context.Context, created *catalog.Subscription, plan *refreshPlan) error {
	return e.Catalog.RunChange(ctx, func(ctx context.Context, editor *catalog.Editor) error {
		subscriptions, err := editor.ListSubscriptions()
		if err != nil {
			return err
		} else if _, err := find(subscriptions, created.Name); err == nil {
			return newDuplicateError(created)
		} else if created.ID, err = editor.AllocateID(ctx); err != nil {
			return err
		} else if err := plan.store(editor, created); err != nil {
			return err
		}
		return editor.PutSubscription(created)
	})
}

func (e *Executor) alter(ctx context.Context, node *pg.AlterSubscriptionStmt) error {
	var edit func(*catalog.Subscription)
	switch node.Kind {
	case pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_ENABLED:
		edit = func(subscription *catalog.Subscription) {
			subscription.IsEnabled, subscription.Status.Error = node.Options[0].GetDefElem().Arg.GetBoolean().GetBoolval(), ""
		}
	case pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_CONNECTION:
		if _, err := parseConnectionString(node.Conninfo); err != nil {
			return err
		}
		edit = func(subscription *catalog.Subscription) {
			subscription.ConnectionString, subscription.IsLogRewound = node.Conninfo, false
		}
	case pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_OPTIONS:
		given, err := parseOptions(node.Options, "slot_name")
		if err != nil {
			return err
		}
		edit = func(subscription *catalog.Subscription) {
			subscription.SlotName = given.getSlotName(subscription.SlotName)
		}
	case pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_REFRESH, pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_SET_PUBLICATION:
		return e.refresh(ctx, node)
	case pg.AlterSubscriptionType_ALTER_SUBSCRIPTION_SKIP:
		return sqlerror.Unsupported("ALTER SUBSCRIPTION ... SKIP").WithHint("Correct the conflicting rows instead, so that the tables stay equal to the publisher's.")
	default:
		return sqlerror.Unsupported("ALTER SUBSCRIPTION ... ADD or DROP PUBLICATION").WithHint("Use SET PUBLICATION.")
	}
	return e.change(ctx, node.Subname, edit)
}

func (e *Executor) drop(ctx context.Context, node *pg.DropSubscriptionStmt) error {
	dropped, err := e.load(ctx, node.Subname)
	if sqlerror.GetCode(err) == sqlerror.UndefinedObject && node.MissingOk {
		e.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "subscription %q does not exist, skipping", node.Subname))
		return nil
	} else if err != nil {
		return err
	}
	if dropped.SlotName != "" {
		if err := e.dropSlot(ctx, dropped); err != nil {
			return err
		}
		e.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "dropped replication slot %q on publisher", dropped.SlotName))
	}
	var snapshot *catalog.Snapshot
	err = e.Catalog.RunChange(ctx, func(_ context.Context, editor *catalog.Editor) error {
		snapshot = editor.Snapshot()
		return editor.DropSubscription(dropped.ID)
	})
	if err != nil {
		return err
	}
	for _, id := range snapshot.ListIncompleteCopies(dropped.ID) {
		if table := snapshot.LookupID(id); table != nil {
			e.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "table %q keeps an incomplete copy of the publisher's rows", table.FormatName()))
		}
	}
	return nil
}

// dropSlot first disables the subscription, so that no gateway takes the slot again.
func (e *Executor) dropSlot(ctx context.Context, dropped *catalog.Subscription) error {
	source, err := Connect(ctx, dropped, false)
	if err != nil {
		return sqlerror.From(err).WithHint("To leave the slot on the publisher, use ALTER SUBSCRIPTION ... DISABLE and SET (slot_name = NONE) first.")
	}
	defer source.Disconnect()
	err = e.change(ctx, dropped.Name, func(subscription *catalog.Subscription) { subscription.IsEnabled = false })
	if err != nil {
		return err
	}
	return source.dropSlot(ctx)
}
