-- fails
SELECT missing FROM a;
-- fails
SELECT a.missing FROM a;
-- fails
SELECT b.id FROM a;
-- fails
SELECT a.id FROM a AS renamed;
-- fails
SELECT * FROM missing;
-- fails
SELECT id FROM a, b;
-- fails
SELECT * FROM a, a;
-- fails
SELECT *;
-- fails
SELECT * FROM a AS x (c1, c2, c3, c4, c5, c6, c7, c8, c9);
-- fails
SELECT * FROM a JOIN b USING (missing);
-- fails
SELECT * FROM a JOIN b USING (id, id);
-- fails
SELECT * FROM a, b JOIN c ON a.id = c.id;
-- fails
SELECT * FROM a, (SELECT a.id) x;
-- fails
SELECT * FROM a RIGHT JOIN LATERAL (SELECT a.id) x ON true;
-- fails
SELECT * FROM a WHERE id;
-- fails
SELECT * FROM a WHERE id = 'x';
-- fails
SELECT * FROM a WHERE id = t;
-- fails
SELECT missing(1);
-- fails
SELECT 1::missing;
-- fails
SELECT d::int FROM a;
-- fails
SELECT 1 / 0;
-- fails
SELECT (1, 2) = (1, 2, 3);
-- fails
SELECT id[1] FROM a;
-- fails
SELECT 1 COLLATE "C";
-- fails
SELECT DEFAULT;
-- fails
SELECT CASE WHEN f THEN id ELSE t END FROM a;
-- fails
SELECT k, s FROM a GROUP BY k;
-- fails
SELECT id, count(*) FROM a;
-- fails
SELECT k FROM a GROUP BY k + 1;
-- fails
SELECT k FROM a GROUP BY k HAVING s > 0;
-- fails
SELECT k FROM a GROUP BY k ORDER BY s;
-- fails
SELECT t FROM b GROUP BY k, ts;
-- fails
SELECT t FROM a GROUP BY ROLLUP (id);
-- fails
SELECT (SELECT a.s) FROM a GROUP BY k;
-- fails
SELECT * FROM a WHERE count(*) > 0;
-- fails
SELECT * FROM a WHERE EXISTS (SELECT max(a.id));
-- fails
SELECT * FROM a JOIN b ON count(*) > 0;
-- fails
SELECT sum(count(*)) FROM a;
-- fails
SELECT count(*) FROM a GROUP BY 1;
-- fails
SELECT grouping(s) FROM a GROUP BY k;
-- fails
SELECT count() FROM a;
-- fails
SELECT sum(*) FROM a;
-- fails
SELECT sum(t) FROM a;
-- fails
SELECT abs(DISTINCT id) FROM a;
-- fails
SELECT abs(id) OVER () FROM a;
-- fails
SELECT array_agg(DISTINCT k ORDER BY s) FROM a;
-- fails
SELECT id FROM a ORDER BY 2;
-- fails
SELECT id FROM a ORDER BY 'x';
-- fails
SELECT id AS x, k AS x FROM a ORDER BY x;
-- fails
SELECT '{}'::json FROM a ORDER BY 1;
-- fails
SELECT DISTINCT k FROM a ORDER BY s;
-- fails
SELECT DISTINCT ON (k) id FROM a ORDER BY s, k;
-- fails
SELECT id FROM a LIMIT -1;
-- fails
SELECT id FROM a OFFSET -1;
-- fails
SELECT id FROM a LIMIT true;
-- fails
SELECT rank() FROM a;
-- fails
SELECT id FROM a WHERE rank() OVER () = 1;
-- fails
SELECT sum(rank() OVER ()) FROM a;
-- fails
SELECT rank() OVER (ORDER BY rank() OVER ()) FROM a;
-- fails
SELECT rank() OVER missing FROM a;
-- fails
SELECT rank() OVER (w PARTITION BY s) FROM a WINDOW w AS (PARTITION BY k);
-- fails
SELECT 1 FROM a WINDOW w AS (ORDER BY missing);
-- fails
SELECT count(*) OVER (RANGE 1 PRECEDING) FROM a;
-- fails
SELECT count(*) OVER (ORDER BY id RANGE -1 PRECEDING) FROM a;
-- fails
SELECT count(*) OVER (ORDER BY id ROWS -1 PRECEDING) FROM a;
-- fails
SELECT 1 UNION SELECT 1, 2;
-- fails
SELECT id FROM a UNION SELECT t FROM a;
-- fails
VALUES (1), (1, 2);
-- fails
SELECT (SELECT 1, 2);
-- fails
SELECT 1 IN (SELECT 1, 2);
-- fails
WITH x AS (SELECT 1), x AS (SELECT 2) SELECT 1;
-- fails
WITH x AS (SELECT missing) SELECT 1;
-- fails
WITH RECURSIVE r AS (SELECT * FROM r) SELECT 1;
-- fails
WITH RECURSIVE r (i) AS (SELECT 1 UNION SELECT x.i FROM r x, r y) SELECT 1;
-- fails
WITH RECURSIVE r (i) AS (SELECT 1 UNION SELECT i + 0.5 FROM r) SELECT 1;
-- fails
SELECT count(*) FROM a FOR UPDATE;
-- fails
SELECT * FROM a LEFT JOIN b USING (id) FOR UPDATE;
-- fails
INSERT INTO a (id, missing) VALUES (1, 2);
-- fails
INSERT INTO a (id, id) VALUES (1, 2);
-- fails
INSERT INTO a (id) VALUES (1, 2);
-- fails
INSERT INTO a (id, k) SELECT 1;
-- fails
INSERT INTO a (id, f) VALUES (100, 1);
-- fails
INSERT INTO a (id) VALUES (100) ON CONFLICT (k) DO NOTHING;
-- fails
INSERT INTO a (id) VALUES (100) ON CONFLICT (id) DO UPDATE SET k = k + 1;
-- fails
UPDATE a SET k = 1, k = 2;
-- fails
UPDATE a SET k = count(*);
-- fails
UPDATE a SET (k, s) = (1, 2, 3);
-- fails
DELETE FROM a WHERE missing;
-- fails
SELECT 1 FROM a JOIN b ON b.id = (SELECT max(a.id) FROM c);
-- fails
SELECT 1 FROM a, LATERAL (SELECT max(a.id)) x;
-- fails
SELECT (SELECT missing.* IS NULL) FROM a;
-- fails
SELECT (id * 100)::numeric(4,2) FROM b;
