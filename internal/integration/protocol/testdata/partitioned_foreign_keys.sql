CREATE TABLE pfk_accounts (id int PRIMARY KEY, code text UNIQUE)
INSERT INTO pfk_accounts SELECT i, 'c' || i FROM generate_series(1, 9) i
CREATE TABLE pfk (day int, id int, account_id int REFERENCES pfk_accounts, code text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)
CREATE TABLE pfk_1 PARTITION OF pfk FOR VALUES FROM (1) TO (2)
CREATE TABLE pfk_2 PARTITION OF pfk FOR VALUES FROM (2) TO (3)
-- Writes through the parent and to a partition.
INSERT INTO pfk VALUES (1, 1, 1, 'c3'), (2, 1, 2, 'c4'), (2, 2, NULL, NULL)
INSERT INTO pfk VALUES (1, 2, 99)
INSERT INTO pfk_1 VALUES (1, 2, 99)
pipeline: INSERT INTO pfk VALUES (1, 2, 99)
pipeline: UPDATE pfk SET account_id = account_id + 90 WHERE day = 1 AND id = 1
pipeline: UPDATE pfk_1 SET account_id = account_id + 90 WHERE day = 1 AND id = 1
UPDATE pfk SET day = 2, id = 7, account_id = 99 WHERE day = 1
COPY pfk FROM STDIN <<< "1\t5\t99\t\\N\n"
DELETE FROM pfk_accounts WHERE id = 2
UPDATE pfk_accounts SET id = 20 WHERE id = 1
DELETE FROM pfk_accounts WHERE id = 9
TRUNCATE pfk_accounts
-- A further key, and its actions.
ALTER TABLE ONLY pfk ADD FOREIGN KEY (code) REFERENCES pfk_accounts (code)
ALTER TABLE pfk ADD FOREIGN KEY (day) REFERENCES pfk_accounts, ADD CONSTRAINT by_code FOREIGN KEY (code) REFERENCES pfk_accounts (code) ON UPDATE CASCADE ON DELETE SET NULL
UPDATE pfk_accounts SET code = 'new' WHERE id = 3
DELETE FROM pfk_accounts WHERE id = 4
SELECT * FROM pfk ORDER BY day, id
ALTER TABLE pfk_1 DROP CONSTRAINT by_code
ALTER TABLE pfk DROP CONSTRAINT pfk_day_fkey
-- Attached and detached tables.
CREATE TABLE pfk_3 (code text, account_id int, id int NOT NULL, day int NOT NULL, PRIMARY KEY (day, id), CONSTRAINT own FOREIGN KEY (account_id) REFERENCES pfk_accounts)
INSERT INTO pfk_3 VALUES ('none', 5, 1, 3)
ALTER TABLE pfk ATTACH PARTITION pfk_3 FOR VALUES FROM (3) TO (4)
UPDATE pfk_3 SET code = 'c6'
ALTER TABLE pfk ATTACH PARTITION pfk_3 FOR VALUES FROM (3) TO (4)
INSERT INTO pfk VALUES (3, 2, 99)
INSERT INTO pfk_3 VALUES ('none', 1, 2, 3)
DELETE FROM pfk_accounts WHERE id = 5
ALTER TABLE pfk DETACH PARTITION pfk_2
DELETE FROM pfk_accounts WHERE id = 2
INSERT INTO pfk_2 VALUES (2, 9, 99)
SELECT conrelid::regclass::text, conname, conparentid <> 0, conislocal, coninhcount, convalidated FROM pg_constraint WHERE confrelid = 'pfk_accounts'::regclass ORDER BY 1, 2
SELECT c.conrelid::regclass::text, c.conname, p.conname FROM pg_constraint c JOIN pg_constraint p ON p.oid = c.conparentid WHERE c.contype = 'f' AND p.conrelid = 'pfk'::regclass ORDER BY 1, 2
DROP TABLE pfk_2, pfk_1
DELETE FROM pfk_accounts WHERE id IN (1, 2)
ALTER TABLE pfk DROP COLUMN code
SELECT conrelid::regclass::text, conname FROM pg_constraint WHERE confrelid = 'pfk_accounts'::regclass ORDER BY 1, 2
SET client_min_messages = warning
TRUNCATE pfk_accounts CASCADE
SELECT count(*) FROM pfk
DROP TABLE pfk_accounts
DROP TABLE pfk_accounts CASCADE
INSERT INTO pfk VALUES (3, 1, 99)
INSERT INTO pfk_3 (day, id, account_id) VALUES (3, 2, 99)
DROP TABLE pfk
