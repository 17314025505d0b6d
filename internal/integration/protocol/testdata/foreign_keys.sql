-- Checks.
CREATE TABLE fk_parent (id int PRIMARY KEY, code text UNIQUE, balance bigint DEFAULT 0)
CREATE TABLE fk_child (id int PRIMARY KEY, parent_id bigint REFERENCES fk_parent, code varchar(9) REFERENCES fk_parent (code) ON UPDATE RESTRICT)
INSERT INTO fk_parent VALUES (1, 'a'), (2, 'b'), (3, NULL), (4, 'd')
INSERT INTO fk_child VALUES (1, 1, 'a'), (2, NULL, NULL), (3, 3, 'b')
INSERT INTO fk_child VALUES (4, 9, NULL)
INSERT INTO fk_child VALUES (4, 4294967297, NULL)
INSERT INTO fk_child SELECT 4, 1, 'z'
INSERT INTO fk_child VALUES (1, 9, NULL) ON CONFLICT DO NOTHING
INSERT INTO fk_child VALUES (1, 9, NULL) ON CONFLICT (id) DO UPDATE SET parent_id = excluded.parent_id
INSERT INTO fk_parent VALUES (1, 'x')
INSERT INTO fk_parent VALUES (1, 'x') ON CONFLICT (id) DO UPDATE SET balance = 5
INSERT INTO fk_parent VALUES (1, 'x') ON CONFLICT (id) DO UPDATE SET id = 50
INSERT INTO fk_parent VALUES (1, 'x') ON CONFLICT ON CONSTRAINT fk_parent_pkey DO NOTHING
UPDATE fk_child SET parent_id = parent_id + 7 WHERE id = 1
UPDATE fk_child SET parent_id = parent_id + 1 WHERE id = 1
COPY fk_child FROM STDIN <<< "7\t1\t\\N\n8\t8\t\\N\n"
COPY fk_child FROM STDIN <<< "7\t1\t\\N\n"
DELETE FROM fk_parent WHERE id = 1
DELETE FROM fk_parent WHERE id > 2
UPDATE fk_parent SET id = 30 WHERE id = 3
UPDATE fk_parent SET code = 'x' WHERE id = 2
UPDATE fk_parent SET code = code, id = id, balance = balance + 1
DELETE FROM fk_parent WHERE id = 4
pipeline: INSERT INTO fk_child VALUES (20, 20, NULL); INSERT INTO fk_parent VALUES (20)
pipeline: INSERT INTO fk_parent VALUES (20); INSERT INTO fk_child VALUES (20, 20, NULL); UPDATE fk_parent SET balance = balance + 1 WHERE id = 20
pipeline: INSERT INTO fk_child VALUES (21, 20, NULL); DELETE FROM fk_parent WHERE id = 20
BEGIN; INSERT INTO fk_child VALUES (21, 20, NULL); DELETE FROM fk_child WHERE parent_id = 20; DELETE FROM fk_parent WHERE id = 20; COMMIT
BEGIN; SAVEPOINT s; INSERT INTO fk_parent VALUES (21); INSERT INTO fk_child VALUES (21, 21, NULL); ROLLBACK TO s; INSERT INTO fk_child VALUES (22, 1, NULL); COMMIT
BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO fk_child VALUES (23, 1, 'a'); UPDATE fk_parent SET balance = 7 WHERE id = 1; COMMIT
SELECT * FROM fk_child ORDER BY id
SELECT * FROM fk_parent ORDER BY id

-- Catalogs.
SELECT conname, contype, confrelid::regclass::text, conindid::regclass::text, conkey, confkey, confupdtype, confdeltype, confmatchtype, convalidated, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'fk_child'::regclass AND contype = 'f' ORDER BY 1
SELECT indexname FROM pg_indexes WHERE tablename = 'fk_parent' ORDER BY 1
SELECT constraint_name::text, unique_constraint_name::text, match_option::text, update_rule::text, delete_rule::text FROM information_schema.referential_constraints WHERE constraint_name LIKE 'fk_child%' ORDER BY 1
SELECT constraint_name::text, table_name::text, column_name::text FROM information_schema.constraint_column_usage WHERE constraint_name LIKE 'fk_child%fkey' ORDER BY 1
SELECT constraint_name::text, column_name::text, position_in_unique_constraint::int FROM information_schema.key_column_usage WHERE table_name = 'fk_child' ORDER BY 1

-- Definitions that are refused.
CREATE TABLE fk_invalid (a int REFERENCES fk_missing)
CREATE TABLE fk_invalid (a bigint REFERENCES fk_parent (balance))
CREATE TABLE fk_invalid (a text REFERENCES fk_parent)
CREATE TABLE fk_invalid (a int REFERENCES fk_parent (missing))
CREATE TABLE fk_invalid (a int, b int, FOREIGN KEY (a, b) REFERENCES fk_parent)
CREATE TABLE fk_invalid (a int REFERENCES fk_invalid)
CREATE TEMP TABLE fk_invalid (a int REFERENCES fk_parent)

-- Dependencies.
DROP TABLE fk_parent
TRUNCATE fk_parent
ALTER TABLE fk_parent DROP CONSTRAINT fk_parent_code_key
ALTER TABLE fk_parent DROP CONSTRAINT fk_parent_pkey
ALTER TABLE fk_parent DROP COLUMN code
ALTER TABLE fk_parent ALTER id TYPE text
ALTER TABLE fk_parent ALTER id TYPE bigint USING id + 1
ALTER TABLE fk_parent ALTER id TYPE bigint
ALTER TABLE fk_parent RENAME id TO number
ALTER TABLE fk_child RENAME CONSTRAINT fk_child_parent_id_fkey TO fk_renamed
DELETE FROM fk_parent WHERE number = 3
INSERT INTO fk_child VALUES (30, 30, NULL)
ALTER TABLE fk_child DROP COLUMN code
ALTER TABLE fk_parent DROP COLUMN code

-- NOT VALID.
ALTER TABLE fk_child DROP CONSTRAINT fk_renamed
INSERT INTO fk_child VALUES (30, 30)
ALTER TABLE fk_child ADD FOREIGN KEY (parent_id) REFERENCES fk_parent
ALTER TABLE fk_child ADD CONSTRAINT fk_later FOREIGN KEY (parent_id) REFERENCES fk_parent NOT VALID
SELECT pg_get_constraintdef(oid), convalidated FROM pg_constraint WHERE conname = 'fk_later'
INSERT INTO fk_child VALUES (31, 30)
UPDATE fk_child SET id = 32 WHERE id = 30
ALTER TABLE fk_child VALIDATE CONSTRAINT fk_later
ALTER TABLE fk_child VALIDATE CONSTRAINT fk_missing
INSERT INTO fk_parent VALUES (30)
ALTER TABLE fk_child VALIDATE CONSTRAINT fk_later
SELECT pg_get_constraintdef(oid), convalidated FROM pg_constraint WHERE conname = 'fk_later'
ALTER TABLE fk_child ADD other_id int DEFAULT 99 REFERENCES fk_parent
ALTER TABLE fk_child ADD other_id int DEFAULT 1 REFERENCES fk_parent
BEGIN; ALTER TABLE fk_child ADD UNIQUE (id, other_id); CREATE TABLE fk_pair (a int, b int, FOREIGN KEY (b, a) REFERENCES fk_child (other_id, id) MATCH FULL); INSERT INTO fk_pair VALUES (1, 1), (NULL, NULL); COMMIT
INSERT INTO fk_pair VALUES (1, NULL)
INSERT INTO fk_pair VALUES (2, 1), (1, 2)
INSERT INTO fk_pair VALUES (2, 1)
DELETE FROM fk_child WHERE id IN (2, 3)
TRUNCATE fk_parent, fk_child
TRUNCATE fk_parent CASCADE
SELECT count(*) FROM fk_pair
DROP TABLE fk_parent, fk_child, fk_pair

-- Actions.
CREATE TABLE fk_tree (id int PRIMARY KEY, parent_id int REFERENCES fk_tree ON DELETE CASCADE ON UPDATE CASCADE)
CREATE TABLE fk_note (tree_id int REFERENCES fk_tree ON DELETE SET NULL ON UPDATE SET DEFAULT, other_id int DEFAULT 1 REFERENCES fk_tree ON DELETE SET DEFAULT)
INSERT INTO fk_tree SELECT g, nullif(g / 2, 0) FROM generate_series(40, 1, -1) g
INSERT INTO fk_note VALUES (4, 9), (3, 1), (7, 6)
DELETE FROM fk_tree WHERE id = 2
UPDATE fk_tree SET id = id + 100 WHERE id IN (3, 7)
UPDATE fk_tree SET id = 200 WHERE id = 6
SELECT * FROM fk_tree ORDER BY id
SELECT * FROM fk_note ORDER BY 1, 2
DELETE FROM fk_tree WHERE id = 1
DROP TABLE fk_note, fk_tree
CREATE TYPE fk_kind AS ENUM ('x', 'y')
CREATE TABLE fk_wide (a fk_kind, b numeric(6, 2), c char(3), PRIMARY KEY (a, b, c))
CREATE TABLE fk_wide_child (a fk_kind, b numeric, c char(5), FOREIGN KEY (a, b, c) REFERENCES fk_wide ON DELETE CASCADE ON UPDATE CASCADE)
INSERT INTO fk_wide VALUES ('x', 1, 'p'), ('x', 2, 'q'), ('y', 1, 'q'), ('y', 2, 'p')
INSERT INTO fk_wide_child VALUES ('x', 1.0, 'p'), ('x', 2, 'q'), ('y', 1, 'q'), ('y', 2, 'p'), ('y', NULL, 'z')
INSERT INTO fk_wide_child VALUES ('x', 1, 'q')
DELETE FROM fk_wide WHERE c = 'p'
UPDATE fk_wide SET b = b + 5
SELECT a::text, b, c FROM fk_wide_child ORDER BY 1, 2
DROP TABLE fk_wide, fk_wide_child
DROP TYPE fk_kind
CREATE TABLE fk_number (id numeric PRIMARY KEY)
CREATE TABLE fk_number_child (a numeric REFERENCES fk_number ON UPDATE CASCADE, b numeric REFERENCES fk_number ON UPDATE SET NULL, c numeric REFERENCES fk_number)
INSERT INTO fk_number VALUES (1), (2.50); INSERT INTO fk_number_child VALUES (1, 1, 1), (2.5, 2.5, 2.5)
UPDATE fk_number SET id = 1.0 WHERE id = 1; UPDATE fk_number SET id = id + 0
SELECT * FROM fk_number_child ORDER BY 1
DROP TABLE fk_number, fk_number_child

-- The references of a part of a WITH are checked before the actions of the parts that run after it.
CREATE TABLE fk_root (id int PRIMARY KEY); CREATE TABLE fk_owner (id int PRIMARY KEY, root_id int REFERENCES fk_root ON DELETE CASCADE)
CREATE TABLE fk_item (id int PRIMARY KEY, a int REFERENCES fk_owner ON DELETE CASCADE ON UPDATE CASCADE, b int REFERENCES fk_owner ON DELETE SET NULL ON UPDATE SET NULL)
ALTER TABLE fk_item ADD c int DEFAULT 9 REFERENCES fk_owner ON DELETE SET DEFAULT, ADD d int REFERENCES fk_owner ON DELETE CASCADE INITIALLY DEFERRED
INSERT INTO fk_root VALUES (1); INSERT INTO fk_owner SELECT i, CASE i WHEN 5 THEN 1 END FROM generate_series(1, 9) i; INSERT INTO fk_item (id, a) VALUES (0, 8)
WITH d AS (DELETE FROM fk_owner WHERE id = 1) INSERT INTO fk_item (id, a) VALUES (1, 1)
WITH d AS (DELETE FROM fk_owner WHERE id = 1) INSERT INTO fk_item (id, b) VALUES (1, 1)
WITH d AS (DELETE FROM fk_owner WHERE id = 1) INSERT INTO fk_item (id, c) VALUES (1, 1)
WITH d AS (DELETE FROM fk_owner WHERE id = 1) UPDATE fk_item SET a = 1
WITH u AS (UPDATE fk_owner SET id = 11 WHERE id = 1) INSERT INTO fk_item (id, a) VALUES (1, 1)
WITH u AS (UPDATE fk_owner SET id = 11 WHERE id = 1) INSERT INTO fk_item (id, b) VALUES (1, 1)
WITH i AS (INSERT INTO fk_item (id, a) VALUES (1, 1) RETURNING a) DELETE FROM fk_owner WHERE id IN (SELECT a FROM i)
WITH d AS (DELETE FROM fk_owner WHERE id = 1), i AS (INSERT INTO fk_item (id, a) VALUES (1, 1)) DELETE FROM fk_root WHERE id = 0
WITH u AS (UPDATE fk_owner SET id = 11 WHERE id = 1) INSERT INTO fk_item (id, a) VALUES (1, 11)
WITH d AS (DELETE FROM fk_owner WHERE id = 2 RETURNING id) INSERT INTO fk_item (id, b) SELECT 2, id FROM d
WITH i AS (INSERT INTO fk_item (id, a) VALUES (3, 3)) DELETE FROM fk_owner WHERE id = 3
WITH d AS (DELETE FROM fk_owner WHERE id = 4) INSERT INTO fk_item (id, d) VALUES (4, 4)
WITH d AS (DELETE FROM fk_root) INSERT INTO fk_item (id, a) VALUES (5, 5)
WITH d AS (DELETE FROM fk_owner WHERE id = 8) UPDATE fk_item SET a = 7 WHERE a = 8
SELECT * FROM fk_item ORDER BY id
DROP TABLE fk_root, fk_owner, fk_item

-- Deferred checks.
CREATE TABLE fk_order (id int PRIMARY KEY)
CREATE TABLE fk_line (id int PRIMARY KEY, order_id int CONSTRAINT fk_deferred REFERENCES fk_order DEFERRABLE INITIALLY DEFERRED)
INSERT INTO fk_line VALUES (1, 1)
BEGIN; INSERT INTO fk_line VALUES (1, 1); INSERT INTO fk_order VALUES (1); COMMIT
pipeline: INSERT INTO fk_line VALUES (2, 2); INSERT INTO fk_order VALUES (2)
BEGIN
DELETE FROM fk_order WHERE id = 1
COMMIT
BEGIN; DELETE FROM fk_order WHERE id = 1; INSERT INTO fk_order VALUES (1); COMMIT
BEGIN; INSERT INTO fk_line VALUES (3, 3); DELETE FROM fk_line WHERE id = 3; COMMIT
BEGIN; SAVEPOINT s; INSERT INTO fk_line VALUES (3, 3); ROLLBACK TO s; COMMIT
BEGIN; INSERT INTO fk_line VALUES (3, 3); SAVEPOINT s; INSERT INTO fk_order VALUES (3); SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s
COMMIT
BEGIN; INSERT INTO fk_line VALUES (3, 3); SET CONSTRAINTS fk_deferred IMMEDIATE
ROLLBACK
BEGIN; SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO fk_line VALUES (3, 3)
ROLLBACK
BEGIN; INSERT INTO fk_line VALUES (3, 3); ALTER TABLE fk_line ADD note text
ROLLBACK
SET CONSTRAINTS fk_missing DEFERRED
SELECT * FROM fk_line ORDER BY id
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'fk_deferred'
DROP TABLE fk_order, fk_line
