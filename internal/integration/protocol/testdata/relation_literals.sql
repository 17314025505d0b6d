CREATE TABLE named (id int PRIMARY KEY); CREATE VIEW naming AS SELECT 'named'::regclass::text AS name, 'named'::text AS plain
DROP TABLE named
ALTER TABLE named RENAME TO "Old 'one'"; CREATE TABLE named (id int)
TABLE naming
DROP TABLE named
DROP TABLE "Old 'one'"
ALTER TABLE "Old 'one'" RENAME TO named
TABLE naming
CREATE VIEW outer_naming AS SELECT 'naming'::regclass::text AS name; CREATE VIEW reading AS TABLE naming
DROP VIEW reading, naming
CREATE TABLE tagged (source regclass DEFAULT 'named', note text DEFAULT 'named', CONSTRAINT known CHECK (source = 'public.NAMED'::regclass))
CREATE DOMAIN origin AS text DEFAULT 'named'::regclass::text CHECK (VALUE = 'named'::regclass::text); ALTER TABLE tagged ADD origin origin
ALTER TABLE named RENAME TO rotated; CREATE TABLE named (id int)
INSERT INTO tagged DEFAULT VALUES RETURNING source::text, note, origin
INSERT INTO tagged (source) VALUES ('named')
INSERT INTO tagged (origin) VALUES ('named')
SELECT 'rotated'::origin
TABLE reading
BEGIN; DROP VIEW outer_naming, reading, naming; DROP TABLE tagged; DROP TABLE rotated
ROLLBACK
ALTER TABLE tagged DROP origin; DROP DOMAIN origin
SET LOCAL client_min_messages = warning; DROP TABLE rotated CASCADE
SELECT to_regclass('naming') IS NULL, to_regclass('outer_naming') IS NULL, to_regclass('reading') IS NULL
INSERT INTO tagged DEFAULT VALUES RETURNING source::text, note
CREATE TABLE indexed (id int PRIMARY KEY, v int); CREATE INDEX by_v ON indexed (v)
CREATE VIEW index_names AS SELECT 'by_v'::regclass::text AS secondary, 'indexed_pkey'::regclass::text AS key
ALTER INDEX by_v RENAME TO by_value; ALTER TABLE indexed RENAME CONSTRAINT indexed_pkey TO by_id
TABLE index_names
DROP INDEX by_value
ALTER TABLE indexed DROP v
DROP TABLE indexed
SET LOCAL client_min_messages = warning; DROP INDEX by_value CASCADE
SELECT to_regclass('index_names') IS NULL
CREATE TABLE periods (id int, source regclass) PARTITION BY RANGE (id); CREATE TABLE period_1 PARTITION OF periods FOR VALUES FROM (0) TO (10)
ALTER TABLE periods ALTER source SET DEFAULT 'periods'; ALTER TABLE periods ADD CHECK (source = 'periods'::regclass)
ALTER TABLE periods RENAME TO eras
INSERT INTO period_1 VALUES (1) RETURNING source::text
INSERT INTO eras VALUES (2, 'period_1')
ALTER TABLE eras DETACH PARTITION period_1; ALTER TABLE eras ATTACH PARTITION period_1 FOR VALUES FROM (0) TO (20)
DROP TABLE eras
CREATE SCHEMA tenant; CREATE TABLE tenant.named (id int); CREATE VIEW tenant_name AS SELECT 'tenant.named'::regclass::text AS name
DROP TABLE named
ALTER TABLE tenant.named RENAME TO renamed
TABLE tenant_name
SET LOCAL client_min_messages = warning; DROP SCHEMA tenant CASCADE
SELECT to_regclass('tenant_name') IS NULL
