package ddl

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/changefeed/publication"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

var actionsByName = map[string]catalog.Actions{
	"insert": catalog.PublishInsert, "update": catalog.PublishUpdate, "delete": catalog.PublishDelete, "truncate": catalog.PublishTruncate,
}

func (e *Executor) createPublication(ctx context.Context, statement *pg.CreatePublicationStmt) error {
	if err := e.checkPublicationName(statement.Pubname); err != nil {
		return err
	}
	definition, err := e.parsePublicationObjects(statement.Pubobjects, true)
	if err != nil {
		return err
	}
	definition.HasAllTables = statement.ForAllTables
	definition.Actions = catalog.PublishInsert | catalog.PublishUpdate | catalog.PublishDelete | catalog.PublishTruncate
	if err := e.completePublication(definition, statement.Options); err != nil {
		return err
	}
	return e.putNew(ctx, catalog.Relation{Schema: catalog.PublicationSchema, Name: statement.Pubname, Owner: catalog.AdministratorID, Publication: definition})
}

func (e *Executor) checkPublicationName(name string) error {
	if e.Editor.Snapshot().LookupPublication(name) != nil {
		return sqlerror.New(sqlerror.DuplicateObject, "publication %q already exists", name)
	}
	return nil
}

// lookupOwnedPublication is lookupOwned for a publication.
func (e *Executor) lookupOwnedPublication(name string, isOptional bool) (*catalog.Relation, error) {
	found, err := publication.Lookup(e.Editor.Snapshot(), name)
	return e.checkOwned(found, err, isOptional)
}

func (e *Executor) alterPublication(statement *pg.AlterPublicationStmt) error {
	found, err := e.lookupOwnedPublication(statement.Pubname, false)
	if err != nil {
		return err
	}
	changed := *found
	changed.Publication = new(*found.Publication)
	if len(statement.Pubobjects) > 0 {
		err = e.changePublicationObjects(&changed, statement)
	}
	if err == nil {
		err = e.completePublication(changed.Publication, statement.Options)
	}
	if err != nil {
		return err
	}
	return e.Editor.Put(changed)
}

func (e *Executor) changePublicationObjects(changed *catalog.Relation, statement *pg.AlterPublicationStmt) error {
	definition, isDrop := changed.Publication, statement.Action == pg.AlterPublicationAction_AP_DropObjects
	if definition.HasAllTables {
		return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "publication %q is defined as FOR ALL TABLES", changed.Name)
	}
	named, err := e.parsePublicationObjects(statement.Pubobjects, !isDrop)
	if err != nil {
		return err
	}
	if statement.Action == pg.AlterPublicationAction_AP_SetObjects {
		definition.Tables, definition.SchemaIDs = named.Tables, named.SchemaIDs
		return nil
	}
	namedIDs, presentIDs := listObjectIDs(named), listObjectIDs(definition)
	for _, id := range namedIDs {
		switch object, isPresent := e.Editor.Snapshot().LookupID(id), slices.Contains(presentIDs, id); {
		case isPresent && !isDrop:
			return sqlerror.New(sqlerror.DuplicateObject, "%s %q is already member of publication %q", object.GetKindName(), object.Name, changed.Name)
		case !isPresent && isDrop:
			return sqlerror.New(sqlerror.UndefinedObject, "%s %q is not part of the publication", object.GetKindName(), object.Name)
		}
	}
	if isDrop {
		removeObjects(definition, func(id keys.TableID) bool { return slices.Contains(namedIDs, id) })
	} else {
		definition.Tables, definition.SchemaIDs = slices.Concat(definition.Tables, named.Tables), slices.Concat(definition.SchemaIDs, named.SchemaIDs)
	}
	return nil
}

func listObjectIDs(definition *catalog.Publication) []keys.TableID {
	ids := slices.Clone(definition.SchemaIDs)
	for _, table := range definition.Tables {
		ids = append(ids, table.RelationID)
	}
	return ids
}

func removeObjects(definition *catalog.Publication, isRemoved func(keys.TableID) bool) {
	definition.Tables = slices.DeleteFunc(slices.Clone(definition.Tables), func(table catalog.PublishedTable) bool { return isRemoved(table.RelationID) })
	definition.SchemaIDs = slices.DeleteFunc(slices.Clone(definition.SchemaIDs), isRemoved)
}

// parsePublicationObjects returns a publication with only Tables and SchemaIDs. isAdded requires the privileges to publish them.
func (e *Executor) parsePublicationObjects(nodes []*pg.Node, isAdded bool) (*catalog.Publication, error) {
	named, snapshot := &catalog.Publication{}, e.Editor.Snapshot()
	for _, node := range nodes {
		object := node.GetPublicationObjSpec()
		if object.Pubtable != nil {
			if err := e.addPublishedTable(named, object.Pubtable, isAdded); err != nil {
				return nil, err
			}
			continue
		}
		name := object.Name
		if object.Pubobjtype == pg.PublicationObjSpecType_PUBLICATIONOBJ_TABLES_IN_CUR_SCHEMA {
			name = e.Path.FindCurrentSchema(snapshot)
		}
		found, err := lookupSchema(snapshot, e.Path, name)
		if err == nil && isAdded {
			err = e.requireSuperuser("publish the tables of a schema")
		}
		if err != nil {
			return nil, err
		} else if !slices.Contains(named.SchemaIDs, found.ID) {
			named.SchemaIDs = append(named.SchemaIDs, found.ID)
		}
	}
	return named, nil
}

func (e *Executor) addPublishedTable(named *catalog.Publication, node *pg.PublicationTable, isAdded bool) error {
	relation, err := LookupRelation(e.Editor.Snapshot(), e.Path, node.Relation, "")
	switch {
	case err != nil:
		return err
	case !publication.IsPublishable(relation):
		return sqlerror.New(sqlerror.InvalidParameterValue, "cannot add relation %q to publication", relation.Name).WithDetail("Only permanent tables can be published.")
	case !isAdded && (node.WhereClause != nil || len(node.Columns) > 0):
		return sqlerror.New(sqlerror.SyntaxError, "cannot use a WHERE clause or a column list when removing a table from a publication")
	case isAdded && !e.getPrivileges().HasRole(relation.Owner):
		return NewOwnerError(relation)
	}
	table := catalog.PublishedTable{RelationID: relation.ID}
	for _, name := range parser.ListNames(node.Columns) {
		ordinal, isFound := relation.Table.FindColumn(name)
		if !isFound {
			return sqlerror.New(sqlerror.UndefinedColumn, "column %q of relation %q does not exist", name, relation.Name)
		} else if slices.Contains(table.ColumnIDs, relation.Table.Columns[ordinal].ID) {
			return sqlerror.New(sqlerror.DuplicateObject, "duplicate column %q in publication column list", name)
		}
		table.ColumnIDs = append(table.ColumnIDs, relation.Table.Columns[ordinal].ID)
	}
	if slices.Sort(table.ColumnIDs); node.WhereClause != nil {
		if table.Filter, err = e.normalizeFilter(relation.Table, node.WhereClause); err != nil {
			return err
		}
	}
	if index := slices.IndexFunc(named.Tables, func(other catalog.PublishedTable) bool { return other.RelationID == relation.ID }); index < 0 {
		named.Tables = append(named.Tables, table)
	} else if other := named.Tables[index]; other.Filter+table.Filter != "" || len(other.ColumnIDs)+len(table.ColumnIDs) > 0 {
		return sqlerror.New(sqlerror.DuplicateObject, "conflicting or redundant WHERE clauses or column lists for table %q", relation.Name)
	}
	return nil
}

// normalizeFilter returns the text to store for a row filter of table. Like an index's predicate, it means the same to every session.
func (e *Executor) normalizeFilter(table *schema.Table, condition *pg.Node) (string, error) {
	text, err := e.excerpter.ExtractExpression(condition)
	if err == nil {
		text, err = parser.RemoveQualifiers(text)
	}
	if err != nil {
		return "", err
	}
	indexed := table.Clone()
	indexed.Indexes = []schema.Index{{Predicate: text}}
	err = planner.NormalizeTable(e.Catalog, e.Environment, indexed, table)
	return indexed.Indexes[0].Predicate, err
}

// completePublication applies options to definition, removes its dropped objects and checks it.
func (e *Executor) completePublication(definition *catalog.Publication, options []*pg.Node) error {
	var seenNames []string
	for _, node := range options {
		name := node.GetDefElem().Defname
		if slices.Contains(seenNames, name) {
			return sqlerror.New(sqlerror.SyntaxError, "conflicting or redundant options")
		} else if err := setPublicationOption(definition, node.GetDefElem()); err != nil {
			return err
		}
		seenNames = append(seenNames, name)
	}
	snapshot := e.Editor.Snapshot()
	removeObjects(definition, func(id keys.TableID) bool { return snapshot.LookupID(id) == nil })
	for _, table := range definition.Tables {
		member := publication.Member{Relation: snapshot.LookupID(table.RelationID), Options: table}
		if len(table.ColumnIDs) > 0 && len(definition.SchemaIDs) > 0 {
			return sqlerror.New(sqlerror.InvalidParameterValue, "cannot use a column list for table %q in a publication with FOR TABLES IN SCHEMA", member.Name)
		} else if err := member.Check(definition); err != nil {
			return err
		}
	}
	return nil
}

func setPublicationOption(definition *catalog.Publication, option *pg.DefElem) error {
	value, err := parser.FormatBoolOption(option)
	if err != nil {
		return err
	}
	switch name := option.Defname; name {
	case "publish":
		definition.Actions = 0
		for action := range strings.FieldsFuncSeq(strings.ToLower(value), func(character rune) bool { return character == ',' || character == ' ' }) {
			if definition.Actions |= actionsByName[action]; actionsByName[action] == 0 {
				return sqlerror.New(sqlerror.SyntaxError, "unrecognized value for publication option \"publish\": %q", action)
			}
		}
	case "publish_via_partition_root":
		isSet, err := types.ParseText(types.Bool, value, nil)
		if err != nil {
			return sqlerror.New(sqlerror.SyntaxError, "%s requires a Boolean value, not %q", name, value)
		}
		definition.IsViaRoot = isSet.Bool()
	default:
		return sqlerror.New(sqlerror.SyntaxError, "unrecognized publication parameter: %q", name)
	}
	return nil
}

func (e *Executor) renamePublication(statement *pg.RenameStmt) error {
	found, err := e.lookupOwnedPublication(statement.Object.GetString_().Sval, false)
	if err == nil {
		err = e.checkPublicationName(statement.Newname)
	}
	if err != nil {
		return err
	}
	renamed := *found
	renamed.Name = statement.Newname
	return e.Editor.Put(renamed)
}

func (e *Executor) dropPublications(statement *pg.DropStmt) error {
	for _, object := range statement.Objects {
		found, err := e.lookupOwnedPublication(object.GetString_().Sval, statement.MissingOk)
		if found != nil {
			err = e.Editor.Drop(found)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reconcilePublications follows a statement that began in previous. It fails if a changed table no longer fits its
// column list or filter in a publication, or with cascade removes it from that.
func (e *Executor) reconcilePublications(previous *catalog.Snapshot, cascade bool) error {
	snapshot := e.Editor.Snapshot()
	for _, found := range snapshot.ListPublications() {
		changed := *found
		changed.Publication = new(*found.Publication)
		for _, table := range found.Publication.Tables {
			member := publication.Member{Relation: snapshot.LookupID(table.RelationID), Options: table}
			if member.Relation == nil || member.Relation == previous.LookupID(table.RelationID) {
				continue
			}
			if err := member.Check(found.Publication); err != nil && !cascade {
				return sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot change table %q in this way because publication %q depends on it", member.Name, found.Name).
					WithDetail("%s", sqlerror.From(err).Message).WithHint("Alter the publication first.")
			} else if err != nil {
				e.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "drop cascades to publication of table %s in publication %s", member.Name, found.Name))
				removeObjects(changed.Publication, func(id keys.TableID) bool { return id == table.RelationID })
				if err := e.Editor.Put(changed); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (b *tableBuilder) setReplicaIdentity(statement *pg.ReplicaIdentityStmt) error {
	if statement.IdentityType != "d" && statement.IdentityType != "f" {
		return sqlerror.Unsupported("REPLICA IDENTITY NOTHING and USING INDEX").WithHint("Use DEFAULT or FULL.")
	}
	b.table.HasFullIdentity = statement.IdentityType == "f"
	return nil
}
