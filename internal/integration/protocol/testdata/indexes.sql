CREATE TABLE ix (id int PRIMARY KEY, email text UNIQUE, a int, b numeric, note text, UNIQUE (a, b))
INSERT INTO ix VALUES (1, 'x', 1, 1.0, 'one'), (2, 'y', 1, 2, 'two'), (3, NULL, 1, NULL, 'three'), (4, NULL, 1, NULL, 'four')
INSERT INTO ix VALUES (5, 'x')
INSERT INTO ix VALUES (5, 'z', 1, 1.00)
INSERT INTO ix VALUES (5, 'z'), (6, 'z')
BEGIN; INSERT INTO ix VALUES (5, 'y')
ROLLBACK
COPY ix (id, email) FROM STDIN <<< "5\tq\n6\ty\n7\tr\n"
UPDATE ix SET email = 'y' WHERE id = 1
UPDATE ix SET id = id + 10, b = b * 1.0
SELECT * FROM ix WHERE email = 'y'
SELECT id FROM ix WHERE email IN ('x', 'y', 'absent', NULL) ORDER BY email DESC
SELECT b, note FROM ix WHERE a = 1 ORDER BY b, id
SELECT b FROM ix WHERE a = 1 ORDER BY b DESC
SELECT b FROM ix WHERE a = 1 ORDER BY b NULLS FIRST
SELECT b FROM ix WHERE a = 1 AND b > 1
INSERT INTO ix VALUES (20, 'x', 2, 2) ON CONFLICT (email) DO UPDATE SET a = excluded.a, email = 'w' RETURNING *
INSERT INTO ix VALUES (21, 'w'), (22, 'x'), (23, 'x'), (12, 'v') ON CONFLICT DO NOTHING RETURNING id
INSERT INTO ix VALUES (12, 'u') ON CONFLICT (email) DO NOTHING
DELETE FROM ix WHERE email = 'y'; INSERT INTO ix VALUES (24, 'y', 1, 2)
CREATE INDEX ON ix (note)
CREATE INDEX ix_note_idx ON ix (a)
CREATE INDEX IF NOT EXISTS ix_note_idx ON ix (a)
CREATE INDEX ON ix (absent)
SELECT id, a FROM ix WHERE note = 'one'
CREATE UNIQUE INDEX ON ix (a)
BEGIN; CREATE INDEX by_b ON ix (b DESC, note); UPDATE ix SET b = 7 WHERE id = 24; COMMIT
SELECT id FROM ix WHERE b = 7
ALTER TABLE ix ADD CONSTRAINT positive CHECK (a > 1)
ALTER TABLE ix ADD CONSTRAINT positive CHECK (a > 0)
INSERT INTO ix VALUES (30, 'n', 0)
ALTER TABLE ix ALTER note SET NOT NULL
UPDATE ix SET note = 'filled' WHERE note IS NULL
pipeline: ALTER TABLE ix ALTER note SET NOT NULL
INSERT INTO ix VALUES (30)
DROP INDEX ix_email_key
DROP INDEX absent
DROP INDEX IF EXISTS absent, by_b
ALTER TABLE ix DROP CONSTRAINT ix_email_key, DROP COLUMN b
INSERT INTO ix VALUES (31, 'w', 1, 'filled'); SELECT id FROM ix WHERE note = 'filled' ORDER BY id
SELECT indexdef FROM pg_indexes WHERE tablename = 'ix' ORDER BY indexname
SELECT indkey, indkey[0], array_lower(indkey, 1), unnest(indkey), generate_subscripts(indkey, 1), generate_series(5, 7) FROM pg_index WHERE indexrelid = 'ix_pkey'::regclass
SELECT information_schema._pg_expandarray(indkey), (information_schema._pg_expandarray(indkey)).n FROM pg_index WHERE indexrelid = 'ix_note_idx'::regclass
TRUNCATE ix; SELECT count(*) FROM ix WHERE note = 'filled'
CREATE TABLE late (k int, v int); INSERT INTO late VALUES (1, 1), (1, 2), (NULL, 3)
ALTER TABLE late ADD PRIMARY KEY (v)
ALTER TABLE late ADD PRIMARY KEY (k)
UPDATE late SET k = v WHERE v = 2 RETURNING *
INSERT INTO late VALUES (0, 2)
INSERT INTO late VALUES (0, NULL)
BEGIN; CREATE TABLE fresh (k int, v int); INSERT INTO fresh VALUES (1, 1), (2, 1); CREATE UNIQUE INDEX ON fresh (k); ALTER TABLE fresh ADD CHECK (v = 1)
SAVEPOINT s; CREATE UNIQUE INDEX ON fresh (v)
ROLLBACK TO s; COMMIT; SELECT v FROM fresh WHERE k = 2
