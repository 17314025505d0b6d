CREATE TABLE items (id int PRIMARY KEY, name text);
CREATE TABLE batch (id int PRIMARY KEY);
CREATE DOMAIN "Code" AS int;
INSERT INTO items VALUES (1, 'a'), (2, 'b'), (3, 'c');
INSERT INTO batch VALUES (7);
SELECT x FROM (SELECT (WITH w AS (SELECT 1 AS x) TABLE w)) q;
SELECT (TABLE batch), (SELECT * FROM generate_series(2, 2) i)::text, (VALUES (3)), (SELECT 4), (SELECT 5)::text, (id IN (TABLE batch))::text, id IN (TABLE batch) FROM items;
SELECT DISTINCT (SELECT * FROM batch), (SELECT * FROM batch), (SELECT q.* FROM (SELECT items.name) q), (SELECT (VALUES (1))) FROM items;
-- fails
SELECT id FROM (SELECT id, (SELECT * FROM batch) FROM items) q;
INSERT INTO items VALUES (4, 'd');
CREATE TABLE copied AS SELECT (TABLE batch), (VALUES (3));
SELECT * FROM copied;
-- The name of an output takes precedence in ORDER BY, also in a view.
CREATE VIEW latest AS SELECT name, (SELECT * FROM batch) FROM items ORDER BY id DESC, name LIMIT 1;
SELECT * FROM latest;
CREATE VIEW nested AS WITH w AS (SELECT (VALUES (timestamptz '2026-01-01'))) SELECT ((TABLE batch)::public."Code"), (SELECT (TABLE w)),
  CASE WHEN id IS DISTINCT FROM 1 THEN 'z' ELSE (SELECT * FROM (SELECT name "Label") q) END, (id IN (TABLE batch))::text, (SELECT * FROM (SELECT ARRAY[id] "order") q)[1] FROM items
  UNION ALL SELECT (TABLE batch), NULL, (VALUES ('y')), 'x', (TABLE batch);
SELECT * FROM nested;
CREATE OR REPLACE VIEW latest AS SELECT name, (SELECT * FROM batch), (SELECT * FROM (SELECT id other) q) FROM items;
CREATE VIEW outer_view AS SELECT (SELECT l.* FROM (SELECT max(other) FROM latest) l);
SELECT * FROM latest, outer_view;
CREATE VIEW adjacent AS SELECT(TABLE batch)FROM items UNION SELECT(VALUES(8))UNION SELECT(TABLE batch)/* comment */ORDER BY 1;
SELECT * FROM adjacent;
