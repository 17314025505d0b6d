CREATE TABLE w (id int, day int, amount bigint NOT NULL DEFAULT 0 CHECK (amount >= 0), tag text, PRIMARY KEY (id, day), UNIQUE (tag, day)) PARTITION BY RANGE (day);
CREATE INDEX ON w (tag);
CREATE TABLE w1 PARTITION OF w FOR VALUES FROM (0) TO (10);
CREATE TABLE w2 (tag text NOT NULL, amount bigint NOT NULL CONSTRAINT w_amount_check CHECK (amount >= 0) CHECK (amount < 1000), day int, id int, PRIMARY KEY (id, day));
CREATE UNIQUE INDEX w2_own ON w2 (amount);
ALTER TABLE w ATTACH PARTITION w2 FOR VALUES FROM (10) TO (20);
INSERT INTO w VALUES (1, 15, 1, 'a'), (2, 5, 2, 'b'), (3, 16, 3, 'c'), (4, 6, 4, NULL) RETURNING *, tableoid::regclass::text;
-- fails
INSERT INTO w VALUES (5, 25, 0, 'x');
-- fails
INSERT INTO w VALUES (5, 15, 5, NULL);
-- fails
INSERT INTO w VALUES (5, 15, 1000, 'x');
-- fails
INSERT INTO w VALUES (5, 15, 3, 'x');
-- fails
INSERT INTO w VALUES (5, 5, -1, 'x');
-- fails
INSERT INTO w VALUES (9, 15, 9, 'x'), (2, 5, 0, 'y');
-- fails
INSERT INTO w VALUES (9, 15, 9, 'a'), (8, 5, 0, 'y');
-- fails
INSERT INTO w1 VALUES (5, 15, 0, 'x');
-- fails
UPDATE w1 SET day = 12 WHERE id = 2;
INSERT INTO w2 VALUES ('d', 5, 17, 5);
-- Increments obey the checks and the indexes that only a partition has.
UPDATE w SET amount = amount + 10 WHERE id = 2 AND day = 5;
UPDATE w SET amount = amount + 10 WHERE id = 1 AND day = 15;
UPDATE w SET amount = amount + 10 WHERE id = 1 AND day = 99;
-- fails
UPDATE w SET amount = amount + 1000 WHERE id = 1 AND day = 15;
-- fails
UPDATE w SET amount = amount + 2 WHERE id = 3 AND day = 16;
-- fails
UPDATE w SET amount = amount - 100 WHERE id = 2 AND day = 5;
SELECT id FROM w2 WHERE amount = 11;
-- Rows move between partitions, with their index entries.
UPDATE w SET day = 11 WHERE id = 2 AND day = 5 RETURNING *, tableoid::regclass::text;
-- fails
UPDATE w SET day = 12 WHERE id = 4;
-- fails
UPDATE w SET day = 99 WHERE id = 4;
-- fails
UPDATE w SET day = 16, id = 3, tag = 'z' WHERE id = 4;
UPDATE w SET day = (day + 10) % 20, tag = coalesce(tag, 'n');
SELECT tableoid::regclass::text, * FROM w;
SELECT id FROM w WHERE tag IN ('a', 'b', 'c', 'n');
UPDATE w SET amount = w.amount + v.n FROM (VALUES ('a', 100), ('n', 200)) v (tag, n) WHERE w.tag = v.tag;
INSERT INTO w VALUES (1, 5, 1, 'q'), (4, 16, 1, 'r'), (7, 17, 7, 's') ON CONFLICT (id, day) DO UPDATE SET amount = w.amount + excluded.amount, tag = excluded.tag RETURNING *;
INSERT INTO w VALUES (8, 17, 8, 's') ON CONFLICT (tag, day) DO UPDATE SET id = excluded.id RETURNING *;
INSERT INTO w VALUES (9, 17, 7, 't') ON CONFLICT DO NOTHING;
INSERT INTO w VALUES (1, 5, 0, 'u') ON CONFLICT ON CONSTRAINT w_pkey DO NOTHING;
-- fails
INSERT INTO w VALUES (9, 17, 7, 't') ON CONFLICT (id, day) DO NOTHING;
-- fails
INSERT INTO w VALUES (1, 5, 0, 'u') ON CONFLICT (id, day) DO UPDATE SET day = 15;
INSERT INTO w VALUES (1, 5, 0, 'u') ON CONFLICT (id, day) DO UPDATE SET day = 6;
SELECT tableoid::regclass::text, * FROM w;
BEGIN;
SELECT * FROM w WHERE id = 4 AND day = 16 FOR UPDATE;
SELECT * FROM w WHERE id = 4 AND day = 99 FOR UPDATE;
SELECT * FROM w ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED;
DECLARE locked CURSOR FOR SELECT id FROM w ORDER BY id FOR UPDATE;
DELETE FROM w WHERE id = 2 AND day = 1 RETURNING *;
FETCH ALL locked;
DELETE FROM w USING (VALUES (3), (4)) v (id) WHERE w.id = v.id;
SELECT * FROM w;
COMMIT;
-- unsupported
DELETE FROM ONLY w;
-- A table without a primary key, whose partition key may be NULL.
CREATE TABLE h (n int, day int, label char(3)) PARTITION BY RANGE (day);
CREATE TABLE h1 PARTITION OF h (PRIMARY KEY (n)) FOR VALUES FROM (0) TO (10);
-- fails
INSERT INTO h VALUES (1, NULL);
CREATE TABLE h0 PARTITION OF h DEFAULT;
CREATE INDEX ON h (label);
INSERT INTO h SELECT i, nullif(i * 3, 6), chr(97 + i % 2) FROM generate_series(1, 6) i;
-- fails
INSERT INTO h0 VALUES (9, 9);
-- fails
INSERT INTO h VALUES (1, 4);
INSERT INTO h0 VALUES (9, NULL);
UPDATE h SET day = day + 2;
UPDATE h SET day = 0 WHERE day IS NULL AND label = 'a';
-- fails
UPDATE h1 SET day = day + 100 WHERE n = 1;
SELECT tableoid::regclass::text, * FROM h;
SELECT * FROM h WHERE label = 'b' FOR UPDATE;
SELECT label FROM h ORDER BY label DESC LIMIT 3;
SELECT n FROM h WHERE tableoid = 'h1'::regclass;
DELETE FROM h WHERE label = 'a' AND day < 10;
SELECT * FROM h;
-- New constraints hold for the later statements of their transaction.
BEGIN;
CREATE UNIQUE INDEX ON h (day, label);
INSERT INTO h VALUES (20, 11, 'b'), (21, 5, 'b'), (22, 6, 'b') ON CONFLICT (day, label) DO NOTHING;
COMMIT;
SELECT * FROM h;
BEGIN;
CREATE TABLE fresh (id int GENERATED ALWAYS AS IDENTITY, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE fresh1 PARTITION OF fresh FOR VALUES FROM (0) TO (10);
CREATE TABLE fresh2 PARTITION OF fresh DEFAULT;
INSERT INTO fresh (day) SELECT n * 4 FROM generate_series(1, 5) n;
CREATE INDEX ON fresh (day);
SELECT tableoid::regclass::text, * FROM fresh WHERE day = 8 OR day = 12;
COMMIT;
-- fails
INSERT INTO fresh1 (day) VALUES (1);
SELECT w.id, fresh.id FROM w JOIN fresh ON fresh.day = w.day + 2;
-- An increment names its column by the ID that the partition has for it.
CREATE TABLE counters (gone int, id int PRIMARY KEY, first int, second int) PARTITION BY RANGE (id);
ALTER TABLE counters DROP COLUMN gone;
CREATE TABLE counters1 PARTITION OF counters DEFAULT;
INSERT INTO counters VALUES (1, 10, 20);
UPDATE counters SET first = first + 1 WHERE id = 1;
SELECT * FROM counters;
