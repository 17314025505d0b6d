SET TimeZone = 'UTC';
CREATE TABLE e (id bigserial, at date NOT NULL, amount int DEFAULT 7 CHECK (amount >= 0), note text, doubled int GENERATED ALWAYS AS (amount * 2) STORED,
    PRIMARY KEY (id, at), UNIQUE (note, at)) PARTITION BY RANGE (at);
CREATE INDEX e_lower ON e (lower(note)) WHERE amount > 0;
CREATE TABLE e1 PARTITION OF e FOR VALUES FROM (MINVALUE) TO ('2024-01-02');
CREATE TABLE e2 PARTITION OF e (amount DEFAULT 8, note NOT NULL, CHECK (amount < 100)) FOR VALUES FROM ('2024-01-02') TO (date '2024-01-02' + 1);
CREATE TABLE IF NOT EXISTS e2 PARTITION OF e FOR VALUES FROM ('2024-01-02') TO ('2024-01-03');
CREATE VIEW described AS SELECT c.relname, c.relkind, c.relispartition, pg_get_expr(c.relpartbound, c.oid) AS bound, i.inhparent::regclass::text AS parent
FROM pg_class c LEFT JOIN pg_inherits i ON i.inhrelid = c.oid WHERE c.relnamespace = 'public'::regnamespace AND c.relkind IN ('r', 'p', 'i', 'I');
CREATE VIEW attributes AS SELECT attrelid::regclass::text AS owner, attname, format_type(atttypid, atttypmod), attnotnull, atthasdef, attislocal, attinhcount
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE attnum > 0 AND NOT attisdropped AND c.relnamespace = 'public'::regnamespace AND c.relkind IN ('r', 'p');
CREATE VIEW constraints AS SELECT conrelid::regclass::text AS owner, conname, contype, conislocal, coninhcount, conparentid <> 0 AS has_parent
FROM pg_constraint WHERE connamespace = 'public'::regnamespace;
SELECT * FROM described;
SELECT * FROM attributes;
SELECT * FROM constraints;
SELECT pg_get_partkeydef('e'::regclass), pg_get_partkeydef('e1'::regclass), pg_get_partition_constraintdef('e2'::regclass), pg_partition_root('e2')::text;
SELECT relid::text, parentrelid::text, isleaf, level FROM pg_partition_tree('e');
SELECT relid::text, parentrelid::text, isleaf, level FROM pg_partition_tree('e1');
SELECT relid::text FROM pg_partition_tree('e_lower');
SELECT relid::text FROM pg_partition_ancestors('e1');
SELECT partrelid::regclass::text, partstrat, partnatts, partdefid, partattrs::text FROM pg_partitioned_table;
SELECT table_name::text, table_type::text FROM information_schema.tables WHERE table_name LIKE 'e_' OR table_name = 'e';
-- fails
CREATE TABLE x PARTITION OF e FOR VALUES FROM ('2023-01-01') TO ('2024-01-01');
-- fails
CREATE TABLE x PARTITION OF e FOR VALUES FROM ('2025-01-01') TO ('2025-01-01');
-- fails
CREATE TABLE x PARTITION OF e FOR VALUES FROM (MAXVALUE) TO (MAXVALUE);
-- fails
CREATE TABLE x PARTITION OF e FOR VALUES FROM (NULL) TO ('2025-01-01');
-- fails
CREATE TABLE x PARTITION OF e FOR VALUES FROM (at) TO ('2025-01-01');
-- fails
CREATE TABLE x PARTITION OF e FOR VALUES FROM ('2025-01-01', 1) TO ('2026-01-01', 1);
-- fails
CREATE TABLE x PARTITION OF e FOR VALUES IN ('2025-01-01');
-- fails
CREATE TABLE x PARTITION OF e FOR VALUES FROM ('soon') TO (MAXVALUE);
-- fails
CREATE TABLE x PARTITION OF e1 DEFAULT;
-- fails
CREATE TABLE x PARTITION OF e (PRIMARY KEY (id)) DEFAULT;
-- fails
CREATE TEMPORARY TABLE x PARTITION OF e DEFAULT;
-- fails
CREATE TABLE x (id int PRIMARY KEY, at date) PARTITION BY RANGE (at);
-- fails
CREATE TABLE x (id int) PARTITION BY RANGE (at);
-- fails
CREATE UNIQUE INDEX ON e (note);
-- fails
CREATE INDEX CONCURRENTLY ON e (note);
-- unsupported
CREATE TABLE x (id int) PARTITION BY LIST (id);
-- unsupported
CREATE TABLE x (id int) PARTITION BY HASH (id);
-- unsupported
CREATE TABLE x (id int, at date) PARTITION BY RANGE (at, id);
-- unsupported
CREATE TABLE x (id int) PARTITION BY RANGE ((id + 1));
-- unsupported
CREATE TABLE x PARTITION OF e DEFAULT PARTITION BY RANGE (id);
-- The default partition must have no row of a new one.
CREATE TABLE rest PARTITION OF e DEFAULT;
-- fails
CREATE TABLE x PARTITION OF e DEFAULT;
INSERT INTO e (at, note) VALUES ('2023-01-01', 'a'), ('2024-01-02', 'b'), ('2024-01-05', 'c');
INSERT INTO e2 (at, note) VALUES ('2024-01-02', 'own default');
-- fails
CREATE TABLE x PARTITION OF e FOR VALUES FROM ('2024-01-05') TO ('2024-01-06');
CREATE TABLE e3 PARTITION OF e FOR VALUES FROM ('2024-01-03') TO ('2024-01-05');
SELECT pg_get_partition_constraintdef('rest'::regclass);
-- ATTACH compares the definitions and validates the rows.
CREATE TABLE late (gone int, doubled int GENERATED ALWAYS AS (amount*2) STORED, note text, amount int CONSTRAINT e_amount_check CHECK (late.amount>=0),
    at date NOT NULL, id bigint NOT NULL, PRIMARY KEY (id, at));
CREATE INDEX late_own ON late (LOWER(note)) WHERE amount > 0;
INSERT INTO late (id, at, note, amount) VALUES (50, '2024-01-07', 'l', 1), (51, '2024-01-08', 'l', 2), (52, '2024-01-08', 'l', 3);
-- fails
ALTER TABLE e ATTACH PARTITION late FOR VALUES FROM ('2024-01-07') TO (MAXVALUE);
ALTER TABLE late DROP COLUMN gone;
-- fails
ALTER TABLE e ATTACH PARTITION late FOR VALUES FROM ('2024-01-07') TO (MAXVALUE);
DELETE FROM late WHERE id = 52;
-- fails
ALTER TABLE e ATTACH PARTITION late FOR VALUES FROM ('2024-01-08') TO (MAXVALUE);
-- fails
ALTER TABLE e ATTACH PARTITION late FOR VALUES FROM ('2024-01-05') TO (MAXVALUE);
ALTER TABLE e ATTACH PARTITION late FOR VALUES FROM ('2024-01-07') TO (MAXVALUE);
-- fails
ALTER TABLE e ATTACH PARTITION late FOR VALUES FROM ('2024-01-06') TO ('2024-01-07');
CREATE TABLE other (id bigint, at date, amount int, note text, doubled int GENERATED ALWAYS AS (amount * 2) STORED, PRIMARY KEY (id, at));
-- fails
ALTER TABLE e ATTACH PARTITION other FOR VALUES FROM ('2024-01-06') TO ('2024-01-07');
-- fails
ALTER TABLE e DETACH PARTITION other;
DROP TABLE other;
SELECT * FROM described;
SELECT tableoid::regclass::text, * FROM e;
SELECT * FROM ONLY e;
SELECT id FROM e WHERE lower(note) = 'l' AND amount > 0;
-- A change of the parent reaches every partition, and a partition cannot undo it.
ALTER TABLE e ADD COLUMN flag int NOT NULL DEFAULT 3, ADD COLUMN extra text;
-- fails
ALTER TABLE e ADD COLUMN strict int NOT NULL;
-- fails
ALTER TABLE e ALTER extra SET NOT NULL;
-- fails
ALTER TABLE e ADD CHECK (id < 51);
-- fails
CREATE UNIQUE INDEX ON e (flag, at);
ALTER TABLE e ADD CONSTRAINT small CHECK (id < 1000);
ALTER TABLE e RENAME COLUMN extra TO remark;
ALTER TABLE e ALTER remark SET DEFAULT 'r';
ALTER TABLE ONLY e ALTER flag SET DEFAULT 4;
ALTER TABLE e ALTER amount SET NOT NULL;
CREATE TABLE e6 PARTITION OF e FOR VALUES FROM ('2024-01-06') TO ('2024-01-07');
INSERT INTO e (at, note) VALUES ('2024-01-06', 'f'), ('2024-01-09', 'g');
INSERT INTO e3 (at, note) VALUES ('2024-01-04', 'h');
SELECT tableoid::regclass::text, * FROM e;
SELECT * FROM late;
SELECT * FROM attributes;
SELECT * FROM constraints;
-- fails
ALTER TABLE e1 ADD COLUMN x int;
-- fails
ALTER TABLE e1 DROP COLUMN remark;
-- fails
ALTER TABLE e1 RENAME COLUMN remark TO x;
-- fails
ALTER TABLE e1 ALTER flag DROP NOT NULL;
-- fails
ALTER TABLE e1 ALTER flag TYPE bigint;
-- fails
ALTER TABLE e1 DROP CONSTRAINT small;
-- fails
ALTER TABLE e1 DROP CONSTRAINT e1_note_at_key;
-- fails
ALTER TABLE e1 DROP CONSTRAINT e1_pkey;
-- fails
DROP INDEX e1_lower_idx;
-- fails
ALTER TABLE ONLY e ADD COLUMN x int;
-- fails
ALTER TABLE ONLY e ADD CHECK (id > 0);
-- fails
ALTER TABLE ONLY e DROP COLUMN remark;
-- fails
ALTER TABLE e ALTER at TYPE timestamp;
-- fails
TRUNCATE ONLY e;
ALTER TABLE e ALTER flag TYPE bigint;
ALTER TABLE e ALTER flag TYPE text USING flag + id;
SELECT tableoid::regclass::text, * FROM e;
ALTER TABLE e DROP CONSTRAINT small;
ALTER TABLE e DROP COLUMN flag;
ALTER TABLE e ALTER amount DROP NOT NULL;
DROP INDEX e_lower;
ALTER TABLE e1 RENAME TO early;
ALTER TABLE e RENAME TO events;
-- An index of ONLY the parent is valid once each partition has one attached.
CREATE INDEX by_amount ON ONLY events (amount);
CREATE INDEX early_amount ON early (amount);
CREATE INDEX early_note ON early (note);
-- fails
ALTER INDEX by_amount ATTACH PARTITION early_note;
ALTER INDEX by_amount ATTACH PARTITION early_amount;
ALTER INDEX by_amount ATTACH PARTITION early_amount;
SELECT indisvalid, pg_get_indexdef(indexrelid) FROM pg_index WHERE indexrelid = 'by_amount'::regclass;
SELECT id FROM events WHERE amount = 7;
ALTER TABLE events DETACH PARTITION late;
DROP TABLE e2, e3, e6;
CREATE INDEX rest_amount ON rest (amount);
ALTER INDEX by_amount ATTACH PARTITION rest_amount;
SELECT indisvalid FROM pg_index WHERE indexrelid = 'by_amount'::regclass;
SELECT id FROM events WHERE amount = 7;
SELECT * FROM described;
SELECT * FROM attributes;
INSERT INTO late (id, at) VALUES (60, '2000-01-01');
-- One transaction moves rows out of the default partition.
BEGIN;
ALTER TABLE events DETACH PARTITION rest;
CREATE TABLE e5 PARTITION OF events FOR VALUES FROM ('2024-01-05') TO ('2024-01-06');
INSERT INTO events (id, at, amount, note) SELECT id, at, amount, note FROM rest WHERE at = '2024-01-05';
SAVEPOINT before_attach;
-- fails
ALTER TABLE events ATTACH PARTITION rest DEFAULT;
ROLLBACK TO before_attach;
DELETE FROM rest WHERE at = '2024-01-05';
ALTER TABLE events ATTACH PARTITION rest DEFAULT;
COMMIT;
SELECT tableoid::regclass::text, * FROM events;
CREATE VIEW of_partition AS SELECT id FROM early;
-- fails
DROP TABLE events;
TRUNCATE e5;
SELECT count(*) FROM events;
TRUNCATE events RESTART IDENTITY;
INSERT INTO events (at) VALUES ('2024-01-05') RETURNING id, tableoid::regclass::text;
SELECT count(*) FROM events;
DROP TABLE events CASCADE;
SELECT * FROM described;
-- Bounds of other types.
CREATE TABLE i (n int) PARTITION BY RANGE (n);
CREATE TABLE i1 PARTITION OF i FOR VALUES FROM (-5) TO (5);
-- fails
ALTER TABLE i DROP COLUMN n;
CREATE TABLE l (n bigint) PARTITION BY RANGE (n);
CREATE TABLE l1 PARTITION OF l FOR VALUES FROM (1) TO (MAXVALUE);
CREATE TABLE m (n numeric) PARTITION BY RANGE (n);
CREATE TABLE m1 PARTITION OF m FOR VALUES FROM (1) TO (2.50);
CREATE TABLE s (n text) PARTITION BY RANGE (n);
CREATE TABLE s1 PARTITION OF s FOR VALUES FROM ('') TO ('it''s');
CREATE TABLE z (n timestamptz) PARTITION BY RANGE (n);
CREATE TABLE z1 PARTITION OF z FOR VALUES FROM ('-infinity') TO ('2024-01-01 12:00+02');
SET TimeZone = 'Asia/Tokyo';
SELECT * FROM described;
-- An enum label in the middle rewrites each partition once.
CREATE TYPE state AS ENUM ('open', 'closed');
ALTER TABLE i ADD COLUMN state state DEFAULT 'closed';
INSERT INTO i (n) VALUES (1), (2);
ALTER TYPE state ADD VALUE 'held' BEFORE 'closed';
SELECT n, state::text FROM i WHERE state > 'held';
-- All partitions are stored under a primary key that is added later, as in a dump.
CREATE TABLE k (id int NOT NULL, day int NOT NULL, note text) PARTITION BY RANGE (day);
CREATE INDEX ON k (note);
CREATE TABLE k1 PARTITION OF k FOR VALUES FROM (0) TO (10);
CREATE TABLE k2 PARTITION OF k FOR VALUES FROM (10) TO (20);
INSERT INTO k VALUES (1, 1, 'a'), (2, 11, 'b'), (2, 11, 'c');
-- fails
ALTER TABLE k ADD PRIMARY KEY (id, day);
-- fails
ALTER TABLE k ADD PRIMARY KEY (id);
DELETE FROM k WHERE note = 'c';
ALTER TABLE ONLY k1 ADD CONSTRAINT first_key PRIMARY KEY (id, day);
ALTER TABLE ONLY k ADD CONSTRAINT k_pkey PRIMARY KEY (id, day);
ALTER TABLE ONLY k2 ADD CONSTRAINT second_key PRIMARY KEY (id, day);
ALTER INDEX k_pkey ATTACH PARTITION first_key;
ALTER INDEX k_pkey ATTACH PARTITION second_key;
CREATE TABLE k3 (note text, day int NOT NULL, id int NOT NULL);
INSERT INTO k3 VALUES ('d', 21, 3), ('e', 31, 4);
-- fails
ALTER TABLE k ATTACH PARTITION k3 FOR VALUES FROM (20) TO (30);
ALTER TABLE k ATTACH PARTITION k3 FOR VALUES FROM (20) TO (40);
-- fails
INSERT INTO k VALUES (3, 21);
ALTER INDEX k3_pkey RENAME TO third_key;
SELECT tableoid::regclass::text, * FROM k WHERE note IN ('a', 'b', 'e');
SELECT * FROM described;
SELECT * FROM constraints;
-- unsupported
ALTER TABLE k DROP CONSTRAINT k_pkey;
