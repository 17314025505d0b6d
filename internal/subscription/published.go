package subscription

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

// PublishedTable is a table as the publications of a subscription show it.
type PublishedTable struct {
	OID          uint32
	Schema, Name string
	// Columns has the published columns, in order.
	Columns []Column
	// Filter is the SQL condition of the published rows.
	Filter string
	// Actions has the first letter of each published action.
	Actions       string
	IsPartitioned bool
	// HasUnpublishedKey is set if the replica identity has a column that the stream omits, so the others do not identify a row.
	HasUnpublishedKey bool
	// State lacks the fields that refer to this cluster.
	State catalog.SourceTable
	// isNamed is set if a publication names the table itself, which then cannot become unlogged.
	isNamed bool
}

// Column is a published column.
type Column struct {
	Name string
	Type ColumnType
}

// FormatName returns the table's qualified name for SQL.
func (t *PublishedTable) FormatName() string { return pgx.Identifier{t.Schema, t.Name}.Sanitize() }

// FormatScan returns the FROM item that has the table's published rows, before Filter.
func (t *PublishedTable) FormatScan() string {
	if t.IsPartitioned {
		return t.FormatName()
	}
	return "ONLY " + t.FormatName()
}

// Listing is the publisher's catalog at one snapshot.
type Listing struct {
	// Tables is sorted by OID.
	Tables  []PublishedTable
	classes map[uint32]*classRow
	// foreignKeys has the valid ones, by the OID of the referring table.
	foreignKeys map[uint32][]foreignKeyRow
	// transactionHorizon is the xmin of the snapshot.
	transactionHorizon uint64
}

// FindTable returns nil if the table with the OID oid is not published.
func (l *Listing) FindTable(oid uint32) *PublishedTable {
	index, isFound := slices.BinarySearchFunc(l.Tables, oid, func(table PublishedTable, oid uint32) int { return cmp.Compare(table.OID, oid) })
	if !isFound {
		return nil
	}
	return &l.Tables[index]
}

// IsAttachedBy reports whether the transaction with the ID transactionID, or one of its subtransactions, may have created or attached the partition oid.
func (l *Listing) IsAttachedBy(oid, transactionID uint32) bool {
	const maxSubtransactionDistance = 1 << 24
	class := l.classes[oid]
	return class != nil && class.ParentOID != 0 && class.ParentVersion-transactionID < maxSubtransactionDistance
}

// HasActions reports whether each of actions, which are letters as in Actions, is published.
func (t *PublishedTable) HasActions(actions string) bool {
	return strings.Trim(actions, t.Actions) == ""
}

// keepsRemovedRows reports whether the table here may have rows that the publisher has deleted or truncated.
func (t *PublishedTable) keepsRemovedRows() bool { return !t.HasActions("dt") }

const allActions = "iudt"

type publicationRow struct {
	OID, Version  uint32
	Name, Actions string
	HasAllTables  bool
}

// memberRow is a row of pg_publication_rel or pg_publication_namespace.
type memberRow struct{ OID, PublicationOID, MemberOID uint32 }

type classRow struct {
	OID, FileNode, SchemaOID, SchemaVersion, ParentOID, ParentVersion uint32
	Schema, Name                                                      string
	IsPartitioned, IsReadable, IsUnlogged, IsDefault                  bool
}

func (c *classRow) formatName() string { return pgx.Identifier{c.Schema, c.Name}.Sanitize() }

// entryRow is a row of pg_publication_tables. ColumnNames is nil for PostgreSQL 14.
type entryRow struct {
	OID                 uint32
	Publication, Filter string
	ColumnNames         []string
}

type attributeRow struct {
	TableOID, Version, TypeOID              uint32
	Number                                  int16
	Modifier                                int32
	Name                                    string
	HasMissingValue, IsGenerated, IsKeyPart bool
}

type enumRow struct {
	OID, TypeOID uint32
	Label        string
}

const (
	enumsQuery        = "SELECT oid, enumtypid, enumlabel FROM pg_enum"
	publicationsQuery = `SELECT oid, xmin::text::oid, pubname,
			concat(CASE WHEN pubinsert THEN 'i' END, CASE WHEN pubupdate THEN 'u' END, CASE WHEN pubdelete THEN 'd' END, CASE WHEN pubtruncate THEN 't' END), puballtables
		FROM pg_publication WHERE pubname = ANY($1::name[])`
	// SET SCHEMA updates the table's row of pg_depend.
	classesQuery = `SELECT c.oid, c.relfilenode, n.oid, coalesce(d.xmin::text::oid, 0), coalesce(i.inhparent, 0), coalesce(i.xmin::text::oid, 0),
			n.nspname, c.relname, c.relkind = 'p', coalesce(has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(n.oid, 'USAGE'), false),
			c.relpersistence = 'u', c.oid IN (SELECT partdefid FROM pg_partitioned_table)
		FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace LEFT JOIN pg_inherits i ON i.inhrelid = c.oid AND c.relispartition
		LEFT JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (c.tableoid, c.oid, n.tableoid)
		WHERE c.relkind IN ('r', 'p') AND c.relpersistence <> 't' ORDER BY c.oid`
	// entriesQuery reads attnames and rowfilter through JSON, because PostgreSQL 14 lacks them.
	entriesQuery = `SELECT c.oid, t.pubname, coalesce(entry->>'rowfilter', 'true'), entry->'attnames'
		FROM pg_publication_tables t JOIN pg_namespace n ON n.nspname = t.schemaname JOIN pg_class c ON (c.relnamespace, c.relname) = (n.oid, t.tablename), to_jsonb(t) entry
		WHERE t.pubname = ANY($1::name[])`
	attributesQuery = `SELECT attrelid, a.xmin::text::oid, atttypid, attnum, atttypmod, attname, atthasmissing, attgenerated <> '',
			attgenerated <> '' AND EXISTS (SELECT FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE indrelid = attrelid AND attnum = ANY(indkey)
				AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
		FROM pg_attribute a WHERE attrelid = ANY($1::oid[]) AND attnum > 0 AND NOT attisdropped ORDER BY attrelid, attnum`
	// Both are values of server_version_num.
	schemaPublicationsVersion, generatedColumnsVersion = 150000, 180000
)

// catalogRows has the results of the queries above. members has each row's OID by its publication and member.
type catalogRows struct {
	serverVersion      int
	transactionHorizon uint64
	publications       map[string]publicationRow
	members            map[[2]uint32]uint32
	classes            map[uint32]*classRow
	partitions         map[uint32][]*classRow
	entries            map[uint32][]entryRow
	attributes         map[uint32][]attributeRow
	types              TypeCatalog
	enums              map[uint32][]enumRow
}

func visitRows[T any](ctx context.Context, s *Source, visit func(T), query string, arguments ...any) error {
	rows, _ := s.Query(ctx, query, arguments...) // CollectRows returns the error.
	values, err := pgx.CollectRows(rows, pgx.RowToStructByPos[T])
	for _, value := range values {
		visit(value)
	}
	return err
}

// ListTables returns the tables of publicationNames, in the open transaction if there is one. It fails if a publication does not exist.
// Whether a table is published is evaluated on the latest catalog, and all else on the snapshot.
func (s *Source) ListTables(ctx context.Context, publicationNames []string) (_ *Listing, err error) {
	if s.PgConn().TxStatus() == 'I' {
		if _, err := s.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"); err != nil {
			return nil, err
		}
		defer func() {
			_, endErr := s.Exec(ctx, "ROLLBACK")
			err = cmp.Or(err, endErr)
		}()
	}
	rows, err := s.readCatalog(ctx, publicationNames)
	if err != nil {
		return nil, err
	}
	listing := &Listing{classes: rows.classes, transactionHorizon: rows.transactionHorizon}
	if listing.foreignKeys, err = s.readForeignKeys(ctx); err != nil {
		return nil, err
	}
	for oid := range rows.entries {
		// The changes of a partition are those of its highest published ancestor.
		ancestor := rows.classes[rows.classes[oid].ParentOID]
		for ancestor != nil && rows.entries[ancestor.OID] == nil {
			ancestor = rows.classes[ancestor.ParentOID]
		}
		if ancestor == nil {
			listing.Tables = append(listing.Tables, rows.describeTable(rows.classes[oid]))
		}
	}
	slices.SortFunc(listing.Tables, func(a, b PublishedTable) int { return cmp.Compare(a.OID, b.OID) })
	return listing, nil
}

func (s *Source) readCatalog(ctx context.Context, publicationNames []string) (_ *catalogRows, err error) {
	r := &catalogRows{
		publications: map[string]publicationRow{}, members: map[[2]uint32]uint32{}, classes: map[uint32]*classRow{},
		partitions: map[uint32][]*classRow{}, entries: map[uint32][]entryRow{}, attributes: map[uint32][]attributeRow{}, enums: map[uint32][]enumRow{},
	}
	if err := s.QueryRow(ctx, "SELECT current_setting('server_version_num')::int, pg_snapshot_xmin(pg_current_snapshot())::text::int8").
		Scan(&r.serverVersion, &r.transactionHorizon); err != nil {
		return nil, err
	} else if err := visitRows(ctx, s, func(row publicationRow) { r.publications[row.Name] = row }, publicationsQuery, publicationNames); err != nil {
		return nil, err
	}
	for _, name := range publicationNames {
		if _, isFound := r.publications[name]; !isFound {
			return nil, sqlerror.New(sqlerror.UndefinedObject, "publication %q does not exist on the publisher", name).
				WithHint("Create it and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION, or name another with SET PUBLICATION.")
		}
	}
	membersQuery := "SELECT oid, prpubid, prrelid FROM pg_publication_rel"
	if r.serverVersion >= schemaPublicationsVersion {
		membersQuery += " UNION ALL SELECT oid, pnpubid, pnnspid FROM pg_publication_namespace"
	}
	var oids []uint32
	err = cmp.Or(
		visitRows(ctx, s, func(row memberRow) { r.members[[2]uint32{row.PublicationOID, row.MemberOID}] = row.OID }, membersQuery),
		visitRows(ctx, s, func(row classRow) {
			r.classes[row.OID], r.partitions[row.ParentOID] = &row, append(r.partitions[row.ParentOID], &row)
		}, classesQuery),
		visitRows(ctx, s, func(row enumRow) { r.enums[row.TypeOID] = append(r.enums[row.TypeOID], row) }, enumsQuery),
		visitRows(ctx, s, func(row entryRow) { r.entries[row.OID], oids = append(r.entries[row.OID], row), append(oids, row.OID) }, entriesQuery, publicationNames))
	if err == nil {
		err = visitRows(ctx, s, func(row attributeRow) { r.attributes[row.TableOID] = append(r.attributes[row.TableOID], row) }, attributesQuery, oids)
	}
	if err == nil {
		r.types, err = s.ReadTypes(ctx)
	}
	return r, err
}

func (r *catalogRows) describeTable(class *classRow) PublishedTable {
	table := PublishedTable{OID: class.OID, Schema: class.Schema, Name: class.Name, IsPartitioned: class.IsPartitioned}
	entries := r.entries[class.OID]
	var filters []string
	var actions []rune
	for _, entry := range entries {
		publication := r.publications[entry.Publication]
		filters, actions = append(filters, entry.Filter), append(actions, []rune(publication.Actions)...)
		table.isNamed = table.isNamed || r.members[[2]uint32{publication.OID, class.OID}] != 0
		for _, id := range r.listMembershipIDs(publication, class) {
			isComplete := entry.Filter == "true" && publication.Actions == allActions
			table.State.Memberships = append(table.State.Memberships, catalog.SourceMembership{ID: id, IsComplete: isComplete})
		}
	}
	slices.SortFunc(table.State.Memberships, func(a, b catalog.SourceMembership) int { return cmp.Compare(a.ID, b.ID) })
	if slices.Sort(filters); slices.Contains(filters, "true") {
		filters = []string{"true"}
	}
	slices.Sort(actions)
	table.Filter, table.Actions, table.State.ParentOID = strings.Join(slices.Compact(filters), " OR "), string(slices.Compact(actions)), class.ParentOID

	table.State.ColumnNumbers = map[string]int16{}
	for _, row := range r.attributes[class.OID] {
		// The attnames of PostgreSQL 15 has generated columns, although none is sent before 18.
		isPublished := (!row.IsGenerated || r.serverVersion >= generatedColumnsVersion) &&
			slices.ContainsFunc(entries, func(entry entryRow) bool {
				return entry.ColumnNames == nil || slices.Contains(entry.ColumnNames, row.Name)
			})
		if isPublished {
			table.Columns = append(table.Columns, Column{row.Name, r.types.ResolveType(row.TypeOID, row.Modifier)})
			table.State.ColumnNumbers[row.Name] = row.Number
			r.addEnumLabels(&table.State, row.TypeOID)
		}
		table.HasUnpublishedKey = table.HasUnpublishedKey || row.IsKeyPart && !isPublished
		table.State.Columns = append(table.State.Columns, catalog.SourceColumn{
			Number: row.Number, Version: row.Version, TypeOID: row.TypeOID, Modifier: row.Modifier, IsPublished: isPublished, HasMissingValue: row.HasMissingValue,
		})
	}
	table.State.Leaves = r.appendLeaves(nil, class, "", false)
	slices.SortFunc(table.State.Leaves, func(a, b catalog.SourceLeaf) int { return cmp.Compare(a.OID, b.OID) })
	return table
}

// addEnumLabels adds to state the labels of the type typeOID, which may be a domain or an array of an enum.
func (r *catalogRows) addEnumLabels(state *catalog.SourceTable, typeOID uint32) {
	for ; typeOID != 0; typeOID = cmp.Or(r.types[typeOID].BaseOID, r.types[typeOID].ElementOID) {
		for _, row := range r.enums[typeOID] {
			if state.EnumLabels == nil {
				state.EnumLabels = map[uint32]string{}
			}
			state.EnumLabels[row.OID] = row.Label
		}
	}
}

// listMembershipIDs returns an ID for each way in which publication has class: directly, or by an ancestor or a schema.
func (r *catalogRows) listMembershipIDs(publication publicationRow, class *classRow) (ids []string) {
	prefix := fmt.Sprint(publication.OID, "@", publication.Version)
	if publication.HasAllTables {
		return []string{prefix}
	}
	for ; class != nil; class = r.classes[class.ParentOID] {
		if oid, isMember := r.members[[2]uint32{publication.OID, class.OID}]; isMember {
			ids = append(ids, fmt.Sprint(prefix, " table ", oid))
		}
		if oid, isMember := r.members[[2]uint32{publication.OID, class.SchemaOID}]; isMember {
			ids = append(ids, fmt.Sprint(prefix, " schema ", oid, "@", class.SchemaVersion))
		}
		prefix += fmt.Sprint(" ", class.ParentVersion)
	}
	return ids
}

func (r *catalogRows) appendLeaves(leaves []catalog.SourceLeaf, class *classRow, attachment string, isDefault bool) []catalog.SourceLeaf {
	if !class.IsPartitioned {
		return append(leaves, catalog.SourceLeaf{OID: class.OID, FileNode: class.FileNode, Attachment: attachment, IsDefault: isDefault})
	}
	for _, partition := range r.partitions[class.OID] {
		leaves = r.appendLeaves(leaves, partition, fmt.Sprint(attachment, " ", partition.ParentVersion), isDefault || partition.IsDefault)
	}
	return leaves
}

// ReadCatalogDigest returns a value that changes whenever the result of ListTables does, if that has had the tables with the OIDs oids.
// It takes no lock on them. Adding a schema to a publication, or removing one, changes a row of pg_publication_namespace, whose
// dependencies stand for it here because PostgreSQL 14 lacks that table.
func (s *Source) ReadCatalogDigest(ctx context.Context, oids []uint32) (digest string, err error) {
	err = s.QueryRow(ctx, `SELECT concat(count(*), ' ', sum(hashint8extended(version::text::int8, id::int8))) FROM (
			SELECT oid, xmin FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence <> 't'
			UNION ALL SELECT oid, xmin FROM pg_publication
			UNION ALL SELECT oid, xmin FROM pg_enum
			UNION ALL SELECT oid, xmin FROM pg_constraint WHERE contype = 'f'
			UNION ALL SELECT objid, xmin FROM pg_depend WHERE refclassid = 'pg_publication'::regclass
			UNION ALL SELECT attrelid, xmin FROM pg_attribute WHERE attrelid = ANY($1::oid[]) AND attnum > 0
		) AS versions (id, version)`, oids).Scan(&digest)
	return digest, err
}

// CountPages returns the size of the largest of leaves. It waits for their exclusive locks.
func (s *Source) CountPages(ctx context.Context, leaves []catalog.SourceLeaf) (pageCount int64, err error) {
	oids := make([]uint32, len(leaves))
	for i, leaf := range leaves {
		oids[i] = leaf.OID
	}
	err = s.QueryRow(ctx, "SELECT coalesce(max(pg_relation_size(oid)), 0) / current_setting('block_size')::int8 FROM unnest($1::oid[]) oid", oids).Scan(&pageCount)
	return pageCount, err
}
