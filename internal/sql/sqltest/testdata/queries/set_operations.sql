SELECT id AS first FROM a UNION SELECT k FROM b UNION SELECT n FROM c WHERE n > 100 ORDER BY first DESC LIMIT 5;
SELECT 1, 'a' UNION ALL SELECT '2', NULL UNION ALL SELECT NULL, t FROM c;
SELECT k FROM a INTERSECT ALL SELECT s FROM b;
SELECT k, f FROM b EXCEPT ALL SELECT k, f FROM a;
SELECT k FROM a EXCEPT SELECT k FROM b INTERSECT SELECT k FROM c;
(SELECT id FROM a ORDER BY id LIMIT 2) UNION ALL (SELECT id FROM a ORDER BY id DESC LIMIT 2);
SELECT * FROM (SELECT id, 'a' AS source FROM a UNION ALL SELECT id, 'b' FROM b) x WHERE source = 'b' AND id = 3;
SELECT count(*) FROM (SELECT k, s FROM a UNION SELECT k, s FROM b) x;
SELECT FROM a UNION SELECT FROM b;
VALUES (1, 'a'), (2.5, NULL), (NULL, 'c') ORDER BY column1 DESC LIMIT 2;
WITH x AS (SELECT k, count(*) FROM b GROUP BY k), y (key) AS MATERIALIZED (SELECT k, count FROM x WHERE count > 4) SELECT * FROM x JOIN y ON k <= key;
WITH a AS (SELECT id + 100 AS id FROM a) SELECT * FROM a, (WITH a AS (SELECT 1 AS one) SELECT * FROM a) x, public.a z WHERE z.id = 0;
SELECT id, (WITH x AS (SELECT * FROM b WHERE b.k = a.k) SELECT count(*) FROM x WHERE id > (SELECT min(id) FROM x)) FROM a;
-- parameters: 1
WITH unused AS (SELECT (SELECT id FROM a), $1 + 1) SELECT 1;
WITH RECURSIVE r (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM r WHERE i < 10) SELECT * FROM r WHERE i > 7;
WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) SELECT * FROM r LIMIT 3;
WITH RECURSIVE reachable AS (SELECT 1::int8 AS node UNION SELECT b.k FROM reachable JOIN b ON b.id = node) SELECT * FROM reachable x, reachable y;
WITH RECURSIVE x AS (SELECT 1 AS i UNION SELECT 2), y AS (SELECT i FROM x) SELECT * FROM y;
SELECT id, (WITH RECURSIVE r (i) AS (SELECT a.id UNION ALL SELECT i - 3 FROM r WHERE i > 0) SELECT count(*) FROM r) FROM a;
-- Every reference sees the same rows, also where the query does not determine them.
WITH x AS (SELECT id, random() AS r FROM a) SELECT count(*) FROM x JOIN x y USING (id, r);
WITH x AS (SELECT k, ts, id FROM b LIMIT 7) SELECT count(*) FROM (TABLE x EXCEPT TABLE x) difference;
WITH x AS (SELECT id, row_number() OVER () AS position FROM a) SELECT count(*) FROM x NATURAL JOIN x y;
WITH x AS (SELECT random() AS r) SELECT count(DISTINCT (SELECT r + id - id * 1 > -1 AND r = (SELECT r FROM x) FROM x)) FROM a;
WITH x AS (SELECT id FROM a ORDER BY id DESC LIMIT 3) SELECT id, (SELECT count(*) FROM x y WHERE y.id < x.id) FROM x;
SELECT count(DISTINCT total) FROM (SELECT sum(id) AS total FROM (SELECT id, 1 AS one FROM b LIMIT 7) x GROUP BY ROLLUP (one)) y;
SELECT (WITH x AS (SELECT random() + id AS r) SELECT count(*) + (SELECT count(*) FROM x) FROM x JOIN x y USING (r)) FROM a;
-- A condition does not fail for the rows that the operation removes.
SELECT * FROM (SELECT id FROM a EXCEPT SELECT 0) q WHERE 12 / id > 2;
SELECT * FROM (SELECT id FROM a WHERE id > 0 EXCEPT ALL SELECT id FROM b) q WHERE 100 / id > 2;
SELECT * FROM (SELECT id FROM a EXCEPT SELECT id FROM b WHERE id < 2 UNION ALL SELECT 3) q WHERE id < 9 AND 12 / id > 2;
-- fails
SELECT * FROM (SELECT id FROM a EXCEPT SELECT 1) q WHERE 12 / id > 2;
