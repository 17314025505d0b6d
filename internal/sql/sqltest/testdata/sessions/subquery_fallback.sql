CREATE TABLE limits (id int PRIMARY KEY, name int, total bigint);
CREATE TABLE attributes (id int PRIMARY KEY, name int, value text);
CREATE TABLE totals (id serial PRIMARY KEY, name int, total bigint);
INSERT INTO limits SELECT i, i % 50 + 1 FROM generate_series(1, 3000) i;
INSERT INTO attributes SELECT i, i % 51, CASE WHEN i % 51 = 0 THEN 'none' ELSE i::text END FROM generate_series(1, 500) i;
ANALYZE;
SELECT id, (SELECT sum(value::int) FROM attributes a WHERE a.name = l.name) FROM limits l;
SELECT id, (SELECT count(*) FROM attributes a WHERE a.name = l.name AND value::int > 200) FROM limits l ORDER BY id DESC LIMIT 70;
WITH w AS MATERIALIZED (SELECT (SELECT sum(value::int) FROM attributes a WHERE a.name = l.name) s FROM limits l) SELECT min(x.s), (SELECT max(s) FROM w) FROM w x;
INSERT INTO totals (name, total) SELECT name, (SELECT sum(value::int) FROM attributes a WHERE a.name = l.name) FROM limits l;
SELECT count(*), max(id), sum(total), currval('totals_id_seq') FROM totals;
UPDATE limits l SET total = coalesce(total, 0) + (SELECT sum(value::int) FROM attributes a WHERE a.name = l.name);
DELETE FROM limits l WHERE total > (SELECT max(value::int) * 5 FROM attributes a WHERE a.name = l.name);
SELECT count(*), sum(total) FROM limits;
SELECT id FROM limits l WHERE total = (SELECT sum(value::int) FROM attributes a WHERE a.name = l.name) FOR UPDATE;
-- The error follows other rows.
-- fails
SELECT 1 / (3000 - i), (SELECT sum(a.id + 1) FROM attributes a WHERE a.name = i) FROM generate_series(1, 3000) i;
INSERT INTO limits VALUES (0, 0);
-- fails
SELECT id, (SELECT sum(value::int) FROM attributes a WHERE a.name = l.name) FROM limits l;
