-- Each statement has the result of PostgreSQL, or is refused because a plan could decide the order of its calls.
CREATE SEQUENCE s;
CREATE TABLE items (id int PRIMARY KEY, n bigint);
CREATE TABLE pairs (a bigint, b bigint);
INSERT INTO items SELECT i, i FROM generate_series(1, 4) i;
SELECT (SELECT currval('s')) FROM pairs;
SELECT CASE WHEN n > 9 THEN (SELECT currval('s')) END FROM items;
-- unsupported
SELECT n > 9 AND (SELECT nextval('s')) > 0, n > 0 OR (SELECT nextval('s')) > 0 FROM items;
-- unsupported
SELECT * FROM (SELECT CASE WHEN n > 9 THEN (SELECT nextval('s')) END FROM items) q;
-- unsupported
SELECT CASE WHEN n > 9 THEN (WITH w AS (SELECT nextval('s') id) SELECT id FROM w) END FROM items;
-- fails
SELECT (SELECT currval('s')) FROM items;
-- unsupported
SELECT (SELECT nextval('s')) UNION ALL SELECT n FROM items WHERE id = (SELECT currval('s'));
-- unsupported
SELECT nextval('s'), (SELECT count(*) FROM items WHERE n <= (SELECT currval('s')));
-- unsupported
SELECT (SELECT nextval('s')), (SELECT count(*) FROM items WHERE id = i AND n <= (SELECT currval('s'))) FROM generate_series(1, 4) i;
SELECT nextval('s'), (SELECT currval('s'));
INSERT INTO pairs (a) VALUES (nextval('s')), ((SELECT currval('s'))) RETURNING a;
-- unsupported
INSERT INTO pairs (b, a) SELECT nextval('s'), (SELECT currval('s')) FROM items RETURNING *;
-- unsupported
SELECT (SELECT nextval('s')) WHERE (SELECT currval('s')) < 0;
-- unsupported
SELECT * FROM (SELECT (SELECT nextval('s')) id) q WHERE (SELECT currval('s')) = id;
-- unsupported
SELECT * FROM (SELECT (SELECT nextval('s')) a) p LEFT JOIN (SELECT (SELECT currval('s')) b) q ON true;
-- unsupported
SELECT nextval('s'), (WITH w AS (SELECT currval('s') id) SELECT id FROM w);
-- unsupported
SELECT (SELECT nextval('s')) UNION ALL (WITH w AS (SELECT currval('s')) TABLE w);
-- unsupported
SELECT (SELECT nextval('s')) INTERSECT SELECT (SELECT currval('s'));
-- unsupported
SELECT (SELECT nextval('s')), (SELECT currval('s')) FROM items ORDER BY 2;
-- unsupported
SELECT nextval('s'), (SELECT currval('s')) FROM items ORDER BY 1;
-- unsupported
SELECT DISTINCT nextval('s'), (SELECT currval('s')) FROM items ORDER BY 2, 1;
-- unsupported
SELECT (SELECT (SELECT nextval('s')) + n), (SELECT currval('s')) FROM items ORDER BY n LIMIT 2;
-- unsupported
SELECT nextval('s'), (SELECT currval('s') + i) FROM generate_series(1, 3) i;
-- unsupported
SELECT (SELECT nextval('s')) + (SELECT (SELECT currval('s')) + i) FROM generate_series(1, 3) i;
-- unsupported
SELECT CASE WHEN (SELECT nextval('s')) > 0 THEN (SELECT (SELECT currval('s')) + i) END FROM generate_series(1, 3) i;
-- unsupported
SELECT nextval('s'), CASE WHEN i > 2 THEN (SELECT currval('s')) END FROM generate_series(1, 5) i;
-- unsupported
SELECT nextval('s'), (SELECT currval('s')) FROM items ORDER BY n LIMIT 2;
-- unsupported
SELECT (SELECT set_config('TimeZone', 'Asia/Tokyo', false)), (SELECT to_timestamp(n)::text FROM items WHERE id = 1);
-- unsupported
SELECT nextval('s'), n IN (SELECT n FROM items WHERE n < currval('s')), n NOT IN (SELECT id FROM items WHERE n < currval('s')) FROM items WHERE id = 3;
-- unsupported
SELECT * FROM (SELECT nextval('s'), 3 AS n) q WHERE n NOT IN (SELECT n FROM items WHERE n < currval('s'));
SELECT CASE WHEN n = 1 THEN 0 ELSE (SELECT (SELECT currval('s')) / (n - 1)) END FROM items;
SELECT setval('s', 1);
-- unsupported
SELECT id FROM items WHERE (SELECT nextval('s')) > 0 AND id = (SELECT currval('s'));
-- unsupported
SELECT DISTINCT y FROM (SELECT (SELECT nextval('s')) AS x) p FULL JOIN (SELECT id, (SELECT currval('s')) AS y FROM items) q ON x = id;
-- unsupported
SELECT * FROM (SELECT nextval('s') AS x FROM items WHERE n < 0) p FULL JOIN (SELECT id, (SELECT currval('s')) FROM items) q ON x = id;
SELECT setval('s', 1);
-- unsupported
SELECT nextval('s'), CASE WHEN (SELECT currval('s')) = 2 THEN (SELECT sum(id + n) FROM items WHERE n = i.n) END FROM items i WHERE id = 1;
-- unsupported
SELECT set_config('TimeZone', 'UTC', false), CASE WHEN extract(hour FROM to_timestamp(n)) = 0 THEN (SELECT sum(id + i.n) FROM items WHERE n = i.n) END FROM items i WHERE id = 1;
CREATE TABLE kinds AS SELECT i AS id, 1 AS kind FROM generate_series(1, 400) i;
ANALYZE kinds;
SELECT setval('s', 5);
CREATE INDEX ON kinds (id);
-- unsupported
SELECT id FROM kinds WHERE (SELECT nextval('s')) > 0 AND id IN (SELECT id FROM kinds WHERE id = (SELECT currval('s')));
-- unsupported
SELECT id FROM kinds WHERE (SELECT nextval('s')) > 0 GROUP BY id HAVING id = (SELECT currval('s'));
-- unsupported
SELECT set_config('TimeZone', 'America/New_York', false), (SELECT count(*) FROM generate_series(timestamptz '2020-03-07 20:00+00', '2020-03-09 19:30+00', '1 day'));
-- unsupported
SELECT coalesce((SELECT current_setting('app.tenant')), '') FROM set_config('app.tenant', 'b', false) p, set_config('app.role', 'reader', false) q;
-- unsupported
SELECT nextval('s'), coalesce((SELECT currval('s')), 0), (SELECT count(*) FROM items WHERE n = i.n AND id <= currval('s')) FROM items i WHERE id = 1;
-- unsupported
SELECT CASE WHEN x < 0 THEN (SELECT setval('s', 100)) END, coalesce((SELECT currval('s')), 0) FROM (SELECT nextval('s') x) p, (SELECT nextval('s')) q;
-- unsupported
SELECT x IN (SELECT currval('s')) FROM (SELECT coalesce(nullif(n, 1), (SELECT nextval('s'))) x FROM items WHERE id = 1) q;
-- unsupported
SELECT * FROM (SELECT coalesce((SELECT nextval('s')), 0) a) p LEFT JOIN (SELECT coalesce((SELECT currval('s')), 0) b) q ON true;
SELECT setval('s', 1);
-- unsupported
SELECT id FROM items WHERE coalesce((SELECT nextval('s')), 0) > 0 AND id = (SELECT currval('s'));
-- unsupported
SELECT id FROM items WHERE id = (SELECT currval('s')) AND coalesce((SELECT nextval('s')), 0) > 0;
-- unsupported
SELECT id FROM items WHERE coalesce((SELECT nextval('s')), 0) > 0 AND id IN (SELECT currval('s'));
-- unsupported
SELECT id FROM items WHERE id < 0 AND coalesce((SELECT nextval('s')), 0) > 0;
SELECT currval('s');
-- unsupported
SELECT id FROM items WHERE coalesce((SELECT nextval('s')), 0) > 0 LIMIT 0;
-- unsupported
SELECT id FROM items WHERE length(version()) > 0 OR coalesce((SELECT nextval('s')), 0) > 0;
-- unsupported
SELECT id FROM (SELECT * FROM items WHERE length(version()) < 0) q WHERE coalesce((SELECT nextval('s')), 0) > 0;
-- unsupported
SELECT n FROM items WHERE id < 0 GROUP BY GROUPING SETS ((n), (id)) HAVING coalesce((SELECT nextval('s')), 0) > 0;
SELECT currval('s');
SELECT setval('s', 1);
-- unsupported
SELECT (SELECT nextval('s')), id FROM items WHERE n = 1 OR n < (SELECT nextval('s'));
-- unsupported
SELECT id, currval('s') FROM items WHERE n < (SELECT nextval('s')) ORDER BY id OFFSET 1;
SELECT setval('s', 1);
-- unsupported
SELECT nextval('s'), 2 IN (SELECT currval('s'));
SELECT set_config('app.id', '1', false);
-- unsupported
SELECT set_config('app.id', '2', false), 2 IN (SELECT n FROM items WHERE id = current_setting('app.id')::int);
-- unsupported
SELECT count(id), max(id) FROM (SELECT set_config('app.id', '3', false)) q LEFT JOIN (SELECT id FROM items WHERE id = current_setting('app.id')::int) j ON true;
-- unsupported
SELECT nextval('s') IN (SELECT currval('s'));
-- unsupported
SELECT x FROM (SELECT nextval('s') AS x) q WHERE (3 IN (SELECT currval('s'))) IS TRUE;
-- unsupported
SELECT DISTINCT ON (2) 4 IN (SELECT currval('s')), nextval('s');
