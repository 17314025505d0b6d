CREATE TABLE fees (id int PRIMARY KEY, amount int NOT NULL DEFAULT 1 CHECK (amount > 0), code varchar(3) UNIQUE, rate numeric(4,2), day text, details jsonb); CREATE INDEX ON fees (amount) INCLUDE (rate)
INSERT INTO fees VALUES (1, 10, 'a', 1.25, '2024-01-31', '{}'), (2, 2147483647, 'b', 2.5, '2024-02-01', '[1]'), (-3, 5, NULL, NULL, NULL, NULL); UPDATE fees SET amount = amount + 1 WHERE id = 1
ALTER TABLE fees ALTER id TYPE bigint, ALTER amount TYPE bigint, ALTER code TYPE text, ALTER rate TYPE numeric(8,2), ALTER details TYPE jsonb USING details::jsonb
UPDATE fees SET amount = amount + 1 WHERE id = 2; UPDATE fees SET amount = amount + 4000000000 WHERE id = 1; INSERT INTO fees VALUES (5000000000, 2147483648, 'long code', 123456.78)
SELECT * FROM fees ORDER BY id
SELECT id FROM fees WHERE amount = 2147483648 AND id IN (2, -3, 5000000000) ORDER BY id
INSERT INTO fees (id) VALUES (-3)
ALTER TABLE fees ALTER amount TYPE int
ALTER TABLE fees ALTER code TYPE varchar(3)
ALTER TABLE fees ALTER day TYPE date
ALTER TABLE fees ALTER code TYPE text USING 'same'
ALTER TABLE fees ALTER amount TYPE bigint USING -amount
ALTER TABLE fees ALTER amount TYPE bigint USING NULL
ALTER TABLE fees ALTER amount TYPE bigint USING sum(amount)
ALTER TABLE fees ALTER amount TYPE bigint USING generate_series(1, 2)
ALTER TABLE fees ALTER amount TYPE bigint USING (SELECT 1)
ALTER TABLE fees ALTER amount TYPE bigint USING day
ALTER TABLE fees ALTER absent TYPE bigint
ALTER TABLE fees ALTER id TYPE text USING 'key ' || id, ALTER day TYPE date USING day::date, ALTER amount TYPE numeric(20,2) USING amount / 100.0 + id % 2 + 1, DROP details, ALTER rate TYPE numeric(8,1), ADD kind text DEFAULT 'old', ALTER kind SET DEFAULT 'new'
INSERT INTO fees (id) VALUES ('key 9'); SELECT * FROM fees ORDER BY id
INSERT INTO fees (id, code) VALUES ('key 10', 'a')
SELECT attname, format_type(atttypid, atttypmod), attnum FROM pg_attribute WHERE attrelid = 'fees'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum
BEGIN; INSERT INTO fees (id, rate) VALUES ('key 11', 7.7); DELETE FROM fees WHERE id = 'key 9'; SAVEPOINT converted; ALTER TABLE fees ALTER rate TYPE int; SELECT id, rate FROM fees ORDER BY id; ROLLBACK TO converted; SELECT id, rate FROM fees ORDER BY id; ALTER TABLE fees ALTER rate TYPE text; UPDATE fees SET rate = rate || '!'; COMMIT
SELECT id, rate FROM fees ORDER BY id
CREATE VIEW rates AS SELECT rate FROM fees
ALTER TABLE fees ALTER rate TYPE varchar
ALTER TABLE fees ADD token uuid NOT NULL DEFAULT gen_random_uuid() UNIQUE, ADD line serial, ADD number bigint GENERATED ALWAYS AS IDENTITY, ADD doubled bigint GENERATED ALWAYS AS (amount * 2) STORED
SELECT count(DISTINCT token), array_agg(line ORDER BY line), sum(number), sum(doubled), (SELECT count(rate) FROM rates) FROM fees
INSERT INTO fees (id) VALUES ('key 12') RETURNING line, number, doubled, kind
ALTER TABLE fees ADD lucky float8 DEFAULT random() CHECK (lucky > 1)
ALTER TABLE fees ADD lucky float8 DEFAULT random(), ADD required int NOT NULL
ALTER TABLE fees ALTER amount TYPE bigint
ALTER TABLE fees ALTER doubled SET NOT NULL
ALTER TABLE fees ALTER doubled ADD GENERATED ALWAYS AS IDENTITY
ALTER INDEX fees_pkey RENAME TO fees_key
ALTER INDEX fees_code_key RENAME TO fees_key
ALTER INDEX absent RENAME TO present
ALTER TABLE fees RENAME CONSTRAINT fees_amount_check TO is_positive; ALTER TABLE fees RENAME CONSTRAINT fees_code_key TO is_distinct
SELECT conname FROM pg_constraint WHERE conrelid = 'fees'::regclass ORDER BY 1
ALTER TABLE fees DROP CONSTRAINT fees_key
INSERT INTO fees (id) VALUES ('key 12'); SELECT id, line FROM fees WHERE id = 'key 12' ORDER BY line
INSERT INTO fees (id) VALUES (NULL)
ALTER TABLE fees ADD PRIMARY KEY (id, line) INCLUDE (amount)
DROP TABLE fees CASCADE
CREATE TABLE counters (id smallint GENERATED ALWAYS AS IDENTITY (START 32767), line smallserial, a int, b int, UNIQUE (a) INCLUDE (b), PRIMARY KEY (id) INCLUDE (a)); INSERT INTO counters (a, b) VALUES (1, 1)
INSERT INTO counters (a, b) VALUES (2, 1)
ALTER TABLE counters ALTER id TYPE text
ALTER TABLE counters ALTER id TYPE bigint, ALTER line TYPE bigint; ALTER SEQUENCE counters_line_seq AS bigint; SELECT seqmax FROM pg_sequence WHERE seqrelid = 'counters_line_seq'::regclass
INSERT INTO counters (a, b) VALUES (2, 1) RETURNING id > 32767
INSERT INTO counters (a, b) VALUES (2, 2)
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'counters'::regclass AND contype = 'u'
DROP TABLE counters
CREATE TABLE no_columns (); CREATE TABLE only_generated (one int GENERATED ALWAYS AS (1) STORED)
COPY no_columns FROM STDIN <<< "\n\n"
COPY only_generated FROM STDIN <<< "\n\n\n"
COPY no_columns FROM STDIN <<< "x\n"
SELECT (SELECT count(*) FROM no_columns), sum(one) FROM only_generated
ALTER TABLE no_columns ADD id serial; SELECT * FROM no_columns ORDER BY id; DROP TABLE no_columns, only_generated
CREATE SCHEMA east; CREATE SCHEMA west; CREATE TABLE east.branches (id int PRIMARY KEY, name text); CREATE TABLE west.branches (id int PRIMARY KEY, city text)
INSERT INTO east.branches VALUES (1, 'a'), (2, 'b'); INSERT INTO west.branches VALUES (1, 'x')
SELECT *, west.branches.* FROM east.branches, west.branches WHERE east.branches.id = west.branches.id
SELECT branches.id FROM east.branches, west.branches
SELECT 1 FROM east.branches, east.branches
SELECT 1 FROM east.branches, west.branches branches
SELECT name, city FROM east.branches JOIN west.branches USING (id) FOR UPDATE
UPDATE east.branches SET name = city FROM west.branches WHERE east.branches.id = west.branches.id RETURNING name
DELETE FROM east.branches USING west.branches WHERE east.branches.id = west.branches.id + 1; TABLE east.branches
SET client_min_messages = warning; DROP SCHEMA east, west CASCADE
CREATE ROLE keeper; CREATE TABLE journal (id int); ALTER TABLE journal OWNER TO keeper; REVOKE UPDATE, DELETE, TRUNCATE ON journal FROM keeper
SELECT has_table_privilege('keeper', 'journal', 'insert'), has_table_privilege('keeper', 'journal', 'delete'), relacl::text FROM pg_class WHERE relname = 'journal'
GRANT DELETE ON journal TO keeper; SELECT has_table_privilege('keeper', 'journal', 'delete'), relacl::text FROM pg_class WHERE relname = 'journal'
REVOKE ALL ON journal FROM keeper; SELECT has_table_privilege('keeper', 'journal', 'select'), relacl::text FROM pg_class WHERE relname = 'journal'
DROP TABLE journal; DROP ROLE keeper
