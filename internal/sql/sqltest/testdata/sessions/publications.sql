CREATE SCHEMA archive;
CREATE TABLE archive.old_cards (id int PRIMARY KEY);
CREATE TABLE cards (id int PRIMARY KEY, holder text, pin int, expiry date);
CREATE TABLE swipes (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
CREATE TABLE early_swipes PARTITION OF swipes FOR VALUES FROM (0) TO (10);
CREATE VIEW holders AS SELECT holder FROM cards;
CREATE PUBLICATION public_cards FOR TABLE cards (holder, id) WHERE (id > 5), swipes;
CREATE PUBLICATION roots FOR TABLE swipes WHERE (id < 5), TABLES IN SCHEMA archive WITH (publish = 'insert, truncate', publish_via_partition_root);
CREATE PUBLICATION empty;
SELECT pubname, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot FROM pg_publication ORDER BY 1;
SELECT pubname, schemaname, tablename, attnames::text, rowfilter FROM pg_publication_tables ORDER BY 1, 2, 3;
SELECT p.pubname, t.relid::regclass::text, t.attrs::text, pg_get_expr(t.qual, t.relid) FROM pg_publication p, pg_get_publication_tables(p.pubname) t ORDER BY 1, 2;
-- fails
CREATE PUBLICATION empty;
-- fails
CREATE PUBLICATION invalid FOR TABLE holders;
-- fails
CREATE PUBLICATION invalid FOR TABLE missing;
-- fails
CREATE PUBLICATION invalid FOR TABLE cards (id, missing);
-- fails
CREATE PUBLICATION invalid FOR TABLE cards (id, id);
-- fails
CREATE PUBLICATION invalid FOR TABLE cards WHERE (expiry > current_date);
-- fails
CREATE PUBLICATION invalid FOR TABLE cards WHERE (missing > 0);
-- fails
CREATE PUBLICATION invalid FOR TABLE cards WHERE (id);
-- fails
CREATE PUBLICATION invalid FOR TABLE cards WHERE (id > 0), cards;
-- fails
CREATE PUBLICATION invalid FOR TABLE swipes WHERE (id > 0);
-- fails
CREATE PUBLICATION invalid FOR TABLES IN SCHEMA missing;
-- fails
CREATE PUBLICATION invalid WITH (publish = 'select');
-- fails
CREATE PUBLICATION invalid WITH (colour = 'red');
-- fails
ALTER PUBLICATION public_cards ADD TABLE cards;
-- fails
ALTER PUBLICATION empty DROP TABLE cards;
-- fails
ALTER PUBLICATION roots SET (publish_via_partition_root = false);
-- fails
ALTER PUBLICATION roots RENAME TO empty;
-- fails
DROP PUBLICATION missing;
DROP VIEW holders;
-- fails
ALTER TABLE cards DROP holder;
ALTER TABLE cards DROP pin;
ALTER TABLE cards RENAME holder TO owner_name;
ALTER TABLE cards REPLICA IDENTITY FULL;
SELECT relname, relreplident::text FROM pg_class WHERE relname IN ('cards', 'swipes') ORDER BY 1;
ALTER PUBLICATION empty RENAME TO filled;
ALTER PUBLICATION filled SET TABLE early_swipes, archive.old_cards;
ALTER PUBLICATION roots DROP TABLE swipes;
SELECT pubname, schemaname, tablename, attnames::text, rowfilter FROM pg_publication_tables ORDER BY 1, 2, 3;
ALTER TABLE cards DROP owner_name CASCADE;
DROP SCHEMA archive CASCADE;
SELECT pubname, schemaname, tablename FROM pg_publication_tables ORDER BY 1, 2, 3;
SELECT (SELECT count(*) FROM pg_publication_rel), (SELECT count(*) FROM pg_publication_namespace);
DROP PUBLICATION IF EXISTS missing, public_cards, roots, filled;
SELECT count(*) FROM pg_publication;
DROP TABLE cards, swipes;
CREATE TABLE positions (lsn pg_lsn PRIMARY KEY, earlier pg_lsn[]);
INSERT INTO positions VALUES ('1/a', '{0/0}'), ('1/10', NULL), ('0/FFFFFFFF', '{1/2,NULL}'), ('7FFFFFFF/FFFFFFFF', '{}');
SELECT lsn, lsn::text AS formatted, earlier, lsn - '1/0', pg_wal_lsn_diff('2/0', lsn), lsn > '1/B' FROM positions ORDER BY lsn;
SELECT min(lsn), max(lsn), count(*) FILTER (WHERE lsn = '1/A'::text::pg_lsn) FROM positions;
-- fails
SELECT '1/123456789'::pg_lsn;
-- fails
SELECT '12'::pg_lsn;
