CREATE SCHEMA books; CREATE SCHEMA "Odd.one"; CREATE SCHEMA IF NOT EXISTS books
CREATE SCHEMA books
CREATE SCHEMA pg_mine
CREATE TABLE absent.t (id int)
CREATE TABLE t (id serial PRIMARY KEY, origin text DEFAULT 'public'); CREATE TABLE books.t (id serial PRIMARY KEY, origin text DEFAULT 'books'); CREATE TABLE "Odd.one".t (id serial, origin text DEFAULT 'odd')
CREATE INDEX by_origin ON t (origin); CREATE INDEX by_origin ON books.t (origin); CREATE VIEW from_public AS SELECT origin FROM t
INSERT INTO t DEFAULT VALUES; INSERT INTO books.t VALUES (DEFAULT), (DEFAULT); INSERT INTO "Odd.one".t DEFAULT VALUES
PREPARE current_origin AS SELECT max(origin) FROM t; EXECUTE current_origin
SET search_path = absent, books, public
SHOW search_path
SELECT current_schema(), current_schemas(false), current_schemas(true)
EXECUTE current_origin
SELECT books.t.id, t.origin FROM t ORDER BY 1
SELECT * FROM from_public
SELECT 't'::regclass::text, 'public.t'::regclass::text, '"Odd.one".t'::regclass::text, 'by_origin'::regclass::text, 'public.by_origin'::regclass::text, '"Odd.one"'::regnamespace::text
SELECT pg_get_serial_sequence('t', 'id'), pg_get_serial_sequence('"Odd.one".t', 'id'), pg_get_indexdef('by_origin'::regclass)
INSERT INTO public.t DEFAULT VALUES RETURNING id
CREATE SEQUENCE counter START 50; CREATE TABLE public.counted (id int DEFAULT nextval('counter')); CREATE VIEW public.from_books AS WITH c AS (SELECT origin FROM t) SELECT * FROM c
SET search_path = ''
SELECT * FROM t
CREATE TABLE nowhere (id int)
SELECT current_schema()
INSERT INTO public.counted DEFAULT VALUES RETURNING id
INSERT INTO public.t DEFAULT VALUES RETURNING id
SELECT * FROM public.from_books UNION ALL SELECT * FROM public.from_public ORDER BY 1
RESET search_path
SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_schema IN ('books', 'Odd.one', 'public') ORDER BY 1, 2
SELECT schemaname, tablename, indexname FROM pg_indexes WHERE schemaname IN ('books', 'public') ORDER BY 1, 3
SELECT nspname, relname, pg_table_is_visible(c.oid) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relname = 't' ORDER BY 1
DROP INDEX books.by_origin
DROP INDEX books.by_origin
DROP TABLE books.t
DROP SEQUENCE books.counter
DROP SCHEMA books
SET client_min_messages = warning; DROP SCHEMA books, "Odd.one" CASCADE; DROP SCHEMA IF EXISTS books
SELECT to_regclass('from_books') IS NULL, to_regclass('from_public') IS NULL
INSERT INTO counted DEFAULT VALUES RETURNING id
CREATE TEMP TABLE t AS SELECT id + 10 AS id FROM t
SELECT (SELECT sum(id) FROM t), (SELECT sum(id) FROM public.t), (SELECT sum(id) FROM pg_temp.t), (SELECT count(*) FROM from_public)
CREATE TEMP TABLE public.misplaced (id int)
CREATE TABLE lasting (id int) ON COMMIT DROP
CREATE VIEW over_temporary AS SELECT * FROM pg_temp.t; CREATE TABLE pg_temp.keyed (id serial PRIMARY KEY); CREATE INDEX ON t (id); ALTER TABLE t ADD CHECK (id > 0)
SELECT relname, relpersistence FROM pg_class WHERE relnamespace = pg_my_temp_schema() ORDER BY 1
SELECT count(*) FROM over_temporary
BEGIN; CREATE TEMP TABLE staged (id int PRIMARY KEY) ON COMMIT DROP; INSERT INTO staged VALUES (1), (2); INSERT INTO keyed SELECT id FROM staged; COMMIT
SELECT to_regclass('staged') IS NULL, count(*) FROM keyed
BEGIN; CREATE TEMP TABLE undone (id int); ROLLBACK; SELECT * FROM undone
DISCARD TEMP
SELECT sum(id), to_regclass('keyed') IS NULL FROM t
CREATE TEMP TABLE again (id int)
DISCARD ALL
SELECT * FROM again
CREATE TABLE wide (id int PRIMARY KEY, code varchar(2) UNIQUE, n serial); INSERT INTO wide VALUES (1) RETURNING n
ALTER SEQUENCE wide_n_seq RESTART WITH 100; INSERT INTO wide (id) VALUES (3) RETURNING n
CREATE SEQUENCE linked; ALTER SEQUENCE linked OWNED BY wide.id; SELECT pg_get_serial_sequence('wide', 'id')
COMMENT ON TABLE wide IS 'it''s wide'; COMMENT ON COLUMN public.wide.code IS 'code'; COMMENT ON INDEX by_origin IS 'index'; COMMENT ON COLUMN from_public.origin IS 'origin'
COMMENT ON COLUMN wide.absent IS 'x'
ALTER TABLE wide ADD note text
SELECT obj_description('wide'::regclass, 'pg_class'), col_description('wide'::regclass, 2), obj_description('by_origin'::regclass), col_description('from_public'::regclass, 1)
COMMENT ON CONSTRAINT wide_code_key ON wide IS 'unique'; ALTER TABLE wide DROP CONSTRAINT wide_code_key; ALTER TABLE wide ADD UNIQUE (code)
SELECT obj_description(oid, 'pg_constraint') IS NULL FROM pg_constraint WHERE conname = 'wide_code_key'
COMMENT ON COLUMN wide IS 'x'
COMMENT ON TABLE wide IS NULL; SELECT objsubid, description FROM pg_description WHERE objoid = 'wide'::regclass
DROP TABLE wide; SELECT to_regclass('linked') IS NULL
CLOSE ALL; UNLISTEN *; RESET ALL
CREATE TABLE shadowed AS SELECT 'stored' AS kind; CREATE TEMPORARY TABLE shadowed AS SELECT 'temporary' AS kind
SET search_path = public, pg_temp, public; TABLE shadowed
SET search_path = pg_temp, public; CREATE TABLE implicitly_temporary (); SELECT relpersistence FROM pg_class WHERE relname = 'implicitly_temporary'
SET search_path = pg_catalog, absent, public, public; SELECT current_schema, current_schemas(false)
RESET search_path; DISCARD TEMP; DROP TABLE shadowed
