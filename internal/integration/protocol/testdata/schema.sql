CREATE TABLE s (id int PRIMARY KEY, a text, b int CHECK (b > 0)) WITH (fillfactor = 100)
CREATE TABLE s (id int)
CREATE TABLE IF NOT EXISTS s (id int)
CREATE TABLE bad (a int, a int)
CREATE TABLE bad (a int PRIMARY KEY, b int PRIMARY KEY)
CREATE TABLE bad (a int, PRIMARY KEY (b))
CREATE TABLE bad (a int, PRIMARY KEY (a, a))
CREATE TABLE bad (a nothing)
CREATE TABLE bad (a int DEFAULT 'x')
CREATE TABLE bad (a int CHECK (b > 0))
CREATE TABLE nowhere.bad (a int)
DROP TABLE bad
DROP TABLE IF EXISTS bad, nowhere.bad
INSERT INTO public.s VALUES (1, 'one', 1)
BEGIN; DROP TABLE s; CREATE TABLE s (other text); INSERT INTO s VALUES ('x'); SELECT * FROM s; ROLLBACK
BEGIN; TRUNCATE s; SELECT count(*) FROM s; ROLLBACK
ALTER TABLE s ADD COLUMN c int NOT NULL DEFAULT 7, ADD d date
ALTER TABLE s ADD COLUMN c int
INSERT INTO s VALUES (2, 'two', 2, 8, '2027-01-08'); UPDATE s SET c = c + 1 WHERE id = 1
ALTER TABLE s DROP COLUMN b, DROP COLUMN IF EXISTS b
ALTER TABLE s ADD COLUMN b text; ALTER TABLE s ALTER c SET DEFAULT 9; ALTER TABLE s RENAME a TO name
INSERT INTO s (id) VALUES (3); SELECT * FROM s ORDER BY id
CREATE VIEW v (key) AS SELECT id, name FROM s WHERE id > 1; CREATE VIEW outer_view AS SELECT count(*) FROM v
SELECT * FROM v ORDER BY key; SELECT * FROM outer_view
CREATE OR REPLACE VIEW v (key) AS SELECT id, name FROM s; SELECT * FROM outer_view
CREATE OR REPLACE VIEW v AS SELECT 1 AS other
DROP TABLE v
DROP TABLE s
ALTER TABLE s DROP COLUMN name
DROP VIEW v
DROP VIEW v CASCADE
SELECT * FROM outer_view
CREATE TABLE s_copy AS SELECT id, name FROM s; ALTER TABLE s_copy RENAME TO renamed; SELECT * FROM renamed ORDER BY id
SELECT column_name::text, data_type::text, is_nullable::text, column_default::text FROM information_schema.columns WHERE table_name = 's' ORDER BY ordinal_position
SELECT attname, attnum, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 's'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum
SELECT conname, pg_get_constraintdef(oid), pg_get_indexdef(conindid) FROM pg_constraint WHERE conrelid = 's'::regclass
SELECT to_regclass('absent') IS NULL, 'public.s'::regclass::text
SELECT 'public'::regnamespace::oid, 11::regnamespace::text, to_regtype('int4')::text, to_regtype('absent') IS NULL, pg_size_pretty(10239::bigint), pg_size_pretty(123456789::bigint)
SELECT constraint_type::text, column_name::text FROM information_schema.table_constraints JOIN information_schema.key_column_usage USING (constraint_name, table_name) WHERE table_name = 's'
SELECT pg_table_size('s') >= 0, (SELECT catcode FROM pg_get_keywords() WHERE word = 'null')
VACUUM ANALYZE s
DROP TABLE s, renamed
SET TIME ZONE 'Asia/Tokyo'
CREATE TABLE zoned (id int PRIMARY KEY, t timestamptz DEFAULT '2026-01-01 00:00' CHECK (t >= '2026-01-01'), created timestamptz DEFAULT 'now')
CREATE VIEW early AS SELECT count(*), timestamptz '2026-01-01' FROM zoned WHERE t BETWEEN '2026-01-01' AND '2026-01-01 01:00' OR t = ANY ('{2026-01-01 05:00}')
ALTER TABLE zoned ADD CHECK (t NOT IN ('2026-01-02', '2026-01-03')), ADD due timestamptz DEFAULT '2026-02-01'
INSERT INTO zoned (id) VALUES (1)
SET TIME ZONE 'UTC'
INSERT INTO zoned (id, t) VALUES (2, DEFAULT), (3, '2025-12-31 20:00'), (4, '2026-01-02')
INSERT INTO zoned (id, t) VALUES (5, '2026-01-01 15:00')
SELECT id, t, due, created = min(created) OVER () FROM zoned ORDER BY id
TABLE early
