package subscription

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"

	"github.com/jackc/pglogrepl"
	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
)

// refreshPlan is what CREATE SUBSCRIPTION, REFRESH PUBLICATION or SET PUBLICATION makes of the tables of a subscription.
type refreshPlan struct {
	publications []string
	// former is set if the previous publications apply up to refreshLSN.
	former     *catalog.FormerPublications
	refreshLSN uint64
	tables     []catalog.SubscribedTable
	states     catalog.SourceTables
	// incompleteIDs has the relations that lack the publisher's rows until their copy.
	incompleteIDs []keys.TableID
	acceptedGaps  []*sqlerror.Error
}

// planRefresh returns the plan that gives subscription, whose tables have the given states, the tables of publications.
func (e *Executor) planRefresh(
	ctx context.Context, source *Source, subscription *catalog.Subscription, states catalog.SourceTables, publications []string, copiesData bool,
) (*refreshPlan, error) {
	listing, err := source.ListTables(ctx, publications)
	if err != nil {
		return nil, err
	}
	system, err := pglogrepl.IdentifySystem(ctx, source.PgConn())
	if err != nil {
		return nil, err
	}
	plan := &refreshPlan{publications: publications, refreshLSN: uint64(system.XLogPos), states: catalog.SourceTables{}}
	if len(subscription.Tables) > 0 && !slices.Equal(publications, subscription.Publications) {
		if states, err = plan.switchPublications(ctx, source, subscription, states, listing); err != nil {
			return nil, err
		}
	}
	snapshot, err := e.Catalog.FetchCurrentSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	comparison := &Comparison{Source: source, Listing: listing, Snapshot: snapshot, HasRow: e.HasRow}
	gaps := map[uint32]*sqlerror.Error{}
	for i := range listing.Tables {
		published := &listing.Tables[i]
		if _, err := MatchTable(snapshot, published.Schema, published.Name, published.Columns); err != nil {
			return nil, err
		}
		table, verdict := catalog.SubscribedTable{SourceOID: published.OID, NeedsCopy: copiesData}, Verdict{State: comparison.AdoptTable(published)}
		isFollowed := false
		if index := slices.IndexFunc(subscription.Tables, func(known catalog.SubscribedTable) bool { return known.SourceOID == published.OID && !known.HasLeft }); index >= 0 {
			table = subscription.Tables[index]
			if state, isKnown := states[published.OID]; isKnown && !table.NeedsCopy {
				if verdict, err = comparison.CompareTable(ctx, state, published); err != nil {
					return nil, err
				}
				verdict.Gap = cmp.Or(verdict.Gap, checkNotEmptied(state, snapshot.Lookup(published.Schema, published.Name)))
				isFollowed = verdict.Gap == nil && !verdict.State.IsUnverified() && !slices.Contains(snapshot.ListIncompleteCopies(subscription.ID), state.LocalID)
			}
		}
		if !copiesData {
			if verdict.State, err = comparison.acceptTable(ctx, verdict.State, published, plan.refreshLSN, isFollowed); err != nil {
				return nil, err
			}
		}
		if verdict.Gap != nil {
			gaps[published.OID] = verdict.Gap.WithHint("%s", listing.ReviseCopyHints(verdict.Gap.Hint))
		}
		table.Schema, table.Name = published.Schema, published.Name
		plan.tables, plan.states[published.OID] = append(plan.tables, table), verdict.State
	}
	if copiesData {
		return plan, plan.selectCopies(ctx, comparison, subscription.ID, gaps, len(gaps) > 0 || subscription.GetState() == "stopped")
	}
	for _, table := range plan.tables {
		if gap := gaps[table.SourceOID]; gap != nil {
			plan.acceptedGaps = append(plan.acceptedGaps, gap)
		}
	}
	// No copy replaces the pending changes of the tables that have left, such as partitions that are now published through their root.
	for _, table := range subscription.Tables {
		isPending := !table.NeedsCopy && (!table.HasLeft || subscription.Status.AppliedLSN < subscription.RefreshLSN)
		if isPending && listing.FindTable(table.SourceOID) == nil {
			table.HasLeft = true
			plan.tables = append(plan.tables, table)
		}
	}
	return plan, nil
}

// acceptTable returns the state that copy_data = false gives a table at acceptedLSN. isFollowed is set if the stream has had all its changes up to previous.
func (c *Comparison) acceptTable(ctx context.Context, previous catalog.SourceTable, table *PublishedTable, acceptedLSN uint64, isFollowed bool) (catalog.SourceTable, error) {
	state := c.AdoptTable(table)
	state.AcceptedLSN, state.MissingValues = acceptedLSN, previous.MissingValues
	_, state.AcceptedStorageID = getStorageIDRange(c.Snapshot, table)
	if isFollowed {
		state.MayLackRows, state.MayHaveOtherRows = previous.MayLackRows, previous.MayHaveOtherRows
		return state, nil
	}
	pageCount, err := c.Source.CountPages(ctx, table.State.Leaves)
	if state.MayLackRows = pageCount > 0; err == nil {
		state.MayHaveOtherRows, err = c.HasRow("SELECT 1 FROM " + table.FormatName() + " LIMIT 1")
	}
	return state, err
}

// switchPublications returns states with the memberships of listing for each table that changes publications without a gap. pgoutput evaluates a
// publication as of each change, so the previous ones must select the log up to refreshLSN. listing precedes that LSN, and their listing follows it.
func (p *refreshPlan) switchPublications(
	ctx context.Context, source *Source, subscription *catalog.Subscription, states catalog.SourceTables, listing *Listing,
) (catalog.SourceTables, error) {
	former, err := source.ListTables(ctx, subscription.Publications)
	if sqlerror.GetCode(err) == sqlerror.UndefinedObject {
		return states, nil
	} else if err != nil {
		return nil, err
	}
	switched := catalog.SourceTables{}
	for oid, state := range states {
		before, after := former.FindTable(oid), listing.FindTable(oid)
		if before != nil && !isMembershipContinuous(state.Memberships, before.State.Memberships) {
			return states, nil // They may not have existed throughout the pending log.
		} else if before != nil && after != nil && before.Filter == after.Filter && before.Actions == after.Actions {
			state.Memberships = after.State.Memberships
		}
		switched[oid] = state
	}
	p.former = &catalog.FormerPublications{Names: subscription.Publications, EndLSN: p.refreshLSN}
	return switched, nil
}

// listLocalLeaves returns the tables that store the rows of published here.
func listLocalLeaves(snapshot *catalog.Snapshot, published *PublishedTable) []*catalog.Relation {
	local := snapshot.Lookup(published.Schema, published.Name)
	if local.IsPartitioned() {
		return snapshot.ListPartitions(local)
	}
	return []*catalog.Relation{local}
}

// isTruncated reports whether a TRUNCATE has replaced all storage of published here at some time.
func isTruncated(snapshot *catalog.Snapshot, published *PublishedTable) bool {
	return !slices.ContainsFunc(listLocalLeaves(snapshot, published), func(leaf *catalog.Relation) bool { return leaf.TruncateCount == 0 })
}

// getStorageIDRange returns the lowest and highest ID of the storage that has the rows of published here. TRUNCATE assigns higher ones.
func getStorageIDRange(snapshot *catalog.Snapshot, published *PublishedTable) (lowestID, highestID keys.TableID) {
	for _, relation := range listLocalLeaves(snapshot, published) {
		lowestID, highestID = min(cmp.Or(lowestID, relation.Table.ID), relation.Table.ID), max(highestID, relation.Table.ID)
	}
	return lowestID, highestID
}

// selectCopies fails if a table with a gap has rows here. It copies each table again that is empty here, except one without a gap that
// has not been truncated since copy_data = false accepted it. Unless isStopped is set, that also excludes those without pages on the publisher.
func (p *refreshPlan) selectCopies(ctx context.Context, comparison *Comparison, subscriptionID keys.TableID, gaps map[uint32]*sqlerror.Error, isStopped bool) error {
	for i := range p.tables {
		table, published := &p.tables[i], &comparison.Listing.Tables[i]
		isRequired := table.NeedsCopy || isStopped
		lowestID, _ := getStorageIDRange(comparison.Snapshot, published)
		acceptedID := p.states[table.SourceOID].AcceptedStorageID
		isAccepted := lowestID <= acceptedID
		if acceptedID == 0 && table.StartLSN == 0 {
			// Earlier releases have stored no AcceptedStorageID. The IDs of storage and subscriptions come from one counter.
			isAccepted = lowestID < subscriptionID || !isTruncated(comparison.Snapshot, published)
		}
		if isAccepted && !table.NeedsCopy && gaps[table.SourceOID] == nil {
			continue
		}
		if hasRow, err := comparison.HasRow("SELECT 1 FROM " + published.FormatName() + " LIMIT 1"); err != nil {
			return err
		} else if gap := gaps[table.SourceOID]; hasRow && gap != nil {
			return gap
		} else if hasRow {
			continue
		}
		table.NeedsCopy = isRequired
		if pageCount, err := comparison.Source.CountPages(ctx, published.State.Leaves); err != nil {
			return err
		} else if pageCount > 0 {
			// A running subscription may write to the table until this plan is stored, so the copy must truncate it.
			table.NeedsCopy, table.HasPartialCopy = true, table.HasPartialCopy || !isRequired
			p.incompleteIDs = append(p.incompleteIDs, comparison.Snapshot.Lookup(table.Schema, table.Name).ID)
		}
	}
	return nil
}

// store applies p to subscription, which the caller then puts.
func (p *refreshPlan) store(editor *catalog.Editor, subscription *catalog.Subscription) error {
	subscription.FormerPublications = slices.DeleteFunc(subscription.FormerPublications, func(former catalog.FormerPublications) bool {
		return former.EndLSN <= subscription.Status.AppliedLSN
	})
	if p.former != nil {
		subscription.FormerPublications = append(subscription.FormerPublications, *p.former)
	}
	subscription.Publications, subscription.Tables, subscription.RefreshLSN, subscription.NewSourceTables = p.publications, p.tables, p.refreshLSN, p.states
	return editor.SetIncompleteCopies(subscription, append(editor.Snapshot().ListIncompleteCopies(subscription.ID), p.incompleteIDs...))
}

// errOutdatedPlan reports that the subscription's gateway has stored newer states than a plan is based on.
var errOutdatedPlan = errors.New("the tables of the subscription have changed during the statement")

func (e *Executor) refresh(ctx context.Context, node *pg.AlterSubscriptionStmt) error {
	given, err := parseOptions(node.Options, "copy_data")
	for isPending := err == nil; isPending; isPending = errors.Is(err, errOutdatedPlan) {
		err = e.attemptRefresh(ctx, node, given.getBool("copy_data", true))
	}
	return err
}

func (e *Executor) attemptRefresh(ctx context.Context, node *pg.AlterSubscriptionStmt, copiesData bool) error {
	loaded, err := e.load(ctx, node.Subname)
	if err != nil {
		return err
	}
	states, err := e.Catalog.ReadSourceTables(ctx, loaded.ID)
	if err != nil {
		return err
	}
	source, err := Connect(ctx, loaded, true)
	if err != nil {
		return err
	}
	defer source.Disconnect()
	publications := loaded.Publications
	if node.Publication != nil {
		publications = parser.ListNames(node.Publication)
	}
	plan, planErr := e.planRefresh(ctx, source, loaded, states, publications, copiesData)
	err = e.changeWith(ctx, node.Subname, func(editor *catalog.Editor, subscription *catalog.Subscription) error {
		if current, err := editor.ReadSourceTables(subscription.ID); err != nil {
			return err
		} else if !reflect.DeepEqual(current, states) || !slices.Equal(subscription.Tables, loaded.Tables) || subscription.RefreshLSN != loaded.RefreshLSN {
			return errOutdatedPlan
		} else if planErr != nil {
			return describeSourceError(planErr, "could not list the published tables")
		}
		// A change of a publication may stop the subscription before the statement that follows it.
		if subscription.GetState() == "stopped" && subscription.SlotName != "" {
			subscription.IsEnabled, subscription.Status.Error = true, ""
		}
		return plan.store(editor, subscription)
	})
	for i := 0; err == nil && i < len(plan.acceptedGaps); i++ {
		e.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "%s; copy_data = false keeps its rows", plan.acceptedGaps[i].Message))
	}
	return err
}
