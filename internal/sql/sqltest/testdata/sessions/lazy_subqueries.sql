CREATE SEQUENCE s;
CREATE TABLE items (id int PRIMARY KEY, n bigint);
CREATE TABLE pairs (a bigint, b bigint);
INSERT INTO items SELECT i, i FROM generate_series(1, 4) i;
-- No row needs these subqueries, so currval raises no error and the sequence does not advance.
SELECT (SELECT currval('s')) FROM pairs;
SELECT CASE WHEN n > 9 THEN (SELECT currval('s')) END FROM items;
SELECT (SELECT nextval('s')) FROM items WHERE n > 9;
SELECT (SELECT nextval('s')) FROM items LIMIT 0;
SELECT n > 9 AND (SELECT nextval('s')) > 0, n > 0 OR (SELECT nextval('s')) > 0 FROM items;
SELECT * FROM (SELECT CASE WHEN n > 9 THEN (SELECT nextval('s')) END FROM items) q;
SELECT CASE WHEN n > 9 THEN (WITH w AS (SELECT nextval('s') id) SELECT id FROM w) END FROM items;
WITH w AS (SELECT nextval('s') id) UPDATE pairs SET a = (SELECT id FROM w);
-- fails
SELECT (SELECT currval('s')) FROM items;
-- Each currval follows its nextval.
SELECT (SELECT nextval('s')) UNION ALL SELECT n FROM items WHERE id = (SELECT currval('s'));
SELECT nextval('s'), (SELECT count(*) FROM items WHERE n <= (SELECT currval('s')));
SELECT (SELECT nextval('s')), (SELECT count(*) FROM items WHERE id = i AND n <= (SELECT currval('s'))) FROM generate_series(1, 4) i;
SELECT nextval('s'), (SELECT currval('s'));
INSERT INTO pairs (a) VALUES (nextval('s')), ((SELECT currval('s'))) RETURNING a;
INSERT INTO pairs (b, a) SELECT nextval('s'), (SELECT currval('s')) FROM items RETURNING *;
SELECT (SELECT nextval('s')) WHERE (SELECT currval('s')) < 0;
SELECT * FROM (SELECT (SELECT nextval('s')) id) q WHERE (SELECT currval('s')) = id;
SELECT * FROM (SELECT (SELECT nextval('s')) a) p LEFT JOIN (SELECT (SELECT currval('s')) b) q ON true;
SELECT nextval('s'), (WITH w AS (SELECT currval('s') id) SELECT id FROM w);
SELECT (SELECT nextval('s')) UNION ALL (WITH w AS (SELECT currval('s')) TABLE w);
SELECT (SELECT nextval('s')) INTERSECT SELECT (SELECT currval('s'));
SELECT (SELECT nextval('s')), (SELECT currval('s')) FROM items ORDER BY 2;
SELECT nextval('s'), (SELECT currval('s')) FROM items ORDER BY 1;
SELECT DISTINCT nextval('s'), (SELECT currval('s')) FROM items ORDER BY 2, 1;
SELECT (SELECT (SELECT nextval('s')) + n), (SELECT currval('s')) FROM items ORDER BY n LIMIT 2;
SELECT nextval('s'), (SELECT currval('s') + i) FROM generate_series(1, 3) i;
SELECT (SELECT nextval('s')) + (SELECT (SELECT currval('s')) + i) FROM generate_series(1, 3) i;
SELECT CASE WHEN (SELECT nextval('s')) > 0 THEN (SELECT (SELECT currval('s')) + i) END FROM generate_series(1, 3) i;
SELECT nextval('s'), CASE WHEN i > 2 THEN (SELECT currval('s')) END FROM generate_series(1, 5) i;
-- A sort precedes volatile outputs, but not subqueries.
SELECT nextval('s'), (SELECT currval('s')) FROM items ORDER BY n LIMIT 2;
SELECT (SELECT set_config('TimeZone', 'Asia/Tokyo', false)), (SELECT to_timestamp(n)::text FROM items WHERE id = 1);
-- A subquery that follows a side effect is read whole.
SELECT nextval('s'), n IN (SELECT n FROM items WHERE n < currval('s')), n NOT IN (SELECT id FROM items WHERE n < currval('s')) FROM items WHERE id = 3;
SELECT * FROM (SELECT nextval('s'), 3 AS n) q WHERE n NOT IN (SELECT n FROM items WHERE n < currval('s'));
SELECT CASE WHEN n = 1 THEN 0 ELSE (SELECT (SELECT currval('s')) / (n - 1)) END FROM items;
-- Neither a key range nor the hash table of a full join precedes an earlier side effect.
SELECT setval('s', 1);
SELECT id FROM items WHERE (SELECT nextval('s')) > 0 AND id = (SELECT currval('s'));
SELECT DISTINCT y FROM (SELECT (SELECT nextval('s')) AS x) p FULL JOIN (SELECT id, (SELECT currval('s')) AS y FROM items) q ON x = id;
SELECT * FROM (SELECT nextval('s') AS x FROM items WHERE n < 0) p FULL JOIN (SELECT id, (SELECT currval('s')) FROM items) q ON x = id;
-- The guard of a subquery does not run before an earlier output.
SELECT setval('s', 1);
SELECT nextval('s'), CASE WHEN (SELECT currval('s')) = 2 THEN (SELECT sum(id + n) FROM items WHERE n = i.n) END FROM items i WHERE id = 1;
SELECT set_config('TimeZone', 'UTC', false), CASE WHEN extract(hour FROM to_timestamp(n)) = 0 THEN (SELECT sum(id + i.n) FROM items WHERE n = i.n) END FROM items i WHERE id = 1;
CREATE TABLE kinds AS SELECT i AS id, 1 AS kind FROM generate_series(1, 400) i;
ANALYZE kinds;
-- Subqueries in conditions run as they are written.
SELECT setval('s', 5);
CREATE INDEX ON kinds (id);
SELECT id FROM kinds WHERE (SELECT nextval('s')) > 0 AND id IN (SELECT id FROM kinds WHERE id = (SELECT currval('s')));
SELECT id FROM kinds WHERE (SELECT nextval('s')) > 0 GROUP BY id HAVING id = (SELECT currval('s'));
SELECT set_config('TimeZone', 'America/New_York', false), (SELECT count(*) FROM generate_series(timestamptz '2020-03-07 20:00+00', '2020-03-09 19:30+00', '1 day'));
-- COALESCE above a stateful join stays lazy.
SELECT coalesce((SELECT current_setting('app.tenant')), '') FROM set_config('app.tenant', 'b', false) p, set_config('app.role', 'reader', false) q;
SELECT nextval('s'), coalesce((SELECT currval('s')), 0), (SELECT count(*) FROM items WHERE n = i.n AND id <= currval('s')) FROM items i WHERE id = 1;
SELECT CASE WHEN x < 0 THEN (SELECT setval('s', 100)) END, coalesce((SELECT currval('s')), 0) FROM (SELECT nextval('s') x) p, (SELECT nextval('s')) q;
-- Within a FROM item, it precedes the other input of the join.
SELECT x IN (SELECT currval('s')) FROM (SELECT coalesce(nullif(n, 1), (SELECT nextval('s'))) x FROM items WHERE id = 1) q;
SELECT * FROM (SELECT coalesce((SELECT nextval('s')), 0) a) p LEFT JOIN (SELECT coalesce((SELECT currval('s')), 0) b) q ON true;
-- A condition without columns runs before the key range and the other conditions.
SELECT setval('s', 1);
SELECT id FROM items WHERE coalesce((SELECT nextval('s')), 0) > 0 AND id = (SELECT currval('s'));
SELECT id FROM items WHERE id = (SELECT currval('s')) AND coalesce((SELECT nextval('s')), 0) > 0;
SELECT id FROM items WHERE coalesce((SELECT nextval('s')), 0) > 0 AND id IN (SELECT currval('s'));
SELECT id FROM items WHERE id < 0 AND coalesce((SELECT nextval('s')), 0) > 0;
SELECT currval('s');
-- It does not run if nothing reaches it.
SELECT id FROM items WHERE coalesce((SELECT nextval('s')), 0) > 0 LIMIT 0;
SELECT id FROM items WHERE length(version()) > 0 OR coalesce((SELECT nextval('s')), 0) > 0;
SELECT id FROM (SELECT * FROM items WHERE length(version()) < 0) q WHERE coalesce((SELECT nextval('s')), 0) > 0;
SELECT n FROM items WHERE id < 0 GROUP BY GROUPING SETS ((n), (id)) HAVING coalesce((SELECT nextval('s')), 0) > 0;
SELECT currval('s');
-- A subquery of WHERE that the first row skips follows that of the select list.
SELECT setval('s', 1);
SELECT (SELECT nextval('s')), id FROM items WHERE n = 1 OR n < (SELECT nextval('s'));
SELECT id, currval('s') FROM items WHERE n < (SELECT nextval('s')) ORDER BY id OFFSET 1;
-- The side effect of the only left row precedes a joined subquery.
SELECT setval('s', 1);
SELECT nextval('s'), 2 IN (SELECT currval('s'));
SELECT set_config('app.id', '1', false);
SELECT set_config('app.id', '2', false), 2 IN (SELECT n FROM items WHERE id = current_setting('app.id')::int);
SELECT count(id), max(id) FROM (SELECT set_config('app.id', '3', false)) q LEFT JOIN (SELECT id FROM items WHERE id = current_setting('app.id')::int) j ON true;
-- The operand of IN and the input of a condition follow it.
SELECT nextval('s') IN (SELECT currval('s'));
SELECT x FROM (SELECT nextval('s') AS x) q WHERE (3 IN (SELECT currval('s'))) IS TRUE;
SELECT DISTINCT ON (2) 4 IN (SELECT currval('s')), nextval('s');
