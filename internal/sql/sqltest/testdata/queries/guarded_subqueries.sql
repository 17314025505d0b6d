-- The select list of a subquery is evaluated only where its value is needed.
SELECT i, CASE WHEN i <> 0 THEN (SELECT sum(id) / i FROM b WHERE b.id > i) END FROM generate_series(0, 3) i;
SELECT i, CASE WHEN i <> 0 THEN (SELECT (count(*) + min(id)) / i FROM b WHERE b.id > i) END FROM generate_series(0, 3) i;
SELECT i, CASE WHEN i <> 0 THEN (SELECT 6 / i) END, i = 0 OR (SELECT count(*) / i FROM b) > 9 FROM generate_series(0, 3) i;
SELECT i, CASE WHEN i <> 0 THEN (SELECT 6 / i FROM a WHERE id = 1 + i * i * i * i * i) END FROM generate_series(0, 5) i;
SELECT i FROM generate_series(0, 3) i WHERE i <> 0 AND (SELECT max(id) / i FROM b WHERE b.id > i) > 1;
SELECT CASE WHEN EXISTS (SELECT FROM empty) THEN (SELECT 1 / count(*) FROM empty) END;
-- So are its conditions and the arguments of its aggregates.
SELECT j, CASE WHEN j <> 0 THEN (SELECT sum(i / j) FROM generate_series(1, 3) i) END FROM generate_series(0, 2) j ORDER BY j DESC;
SELECT j, CASE j WHEN 0 THEN 0 WHEN 1 THEN (SELECT count(*) FROM b WHERE id / j > 1) ELSE (SELECT sum(id / (j - 1)) FROM b) END FROM generate_series(0, 2) j;
SELECT j, coalesce(nullif(j, 1), (SELECT id FROM b ORDER BY id / j LIMIT 1)) FROM generate_series(0, 2) j;
SELECT j FROM generate_series(0, 2) j WHERE CASE WHEN j = 0 THEN true ELSE EXISTS (SELECT FROM b WHERE id = 2 / j) END;
SELECT j, CASE WHEN j > 5 THEN j IN (SELECT 1 / (id - id) FROM b) END FROM generate_series(0, 2) j;
SELECT j, CASE WHEN j <> 0 THEN 2 / j IN (SELECT id FROM b) END FROM generate_series(0, 2) j;
SELECT j, CASE WHEN j > 0 THEN ARRAY(SELECT generate_series(1, 3, j)) END FROM generate_series(0, 2) j;
SELECT j, CASE WHEN EXISTS (SELECT FROM b WHERE id = j AND id > 0) THEN 1 + (SELECT sum(id / j) FROM b) END FROM generate_series(0, 2) j;
SELECT j, CASE WHEN sum(j) > 0 THEN (SELECT sum(id / j) FROM b) END FROM generate_series(0, 2) j GROUP BY j;
SELECT (SELECT sum(CASE WHEN j > 0 THEN (SELECT sum(id / j) FROM b) END) FROM generate_series(0, 2) j);
SELECT DISTINCT CASE WHEN j > 1 THEN (SELECT sum(id + j) FROM b) END, (SELECT sum(id + j) FROM b), CASE WHEN j > 0 THEN (SELECT sum(id / j) FROM b) END FROM generate_series(0, 2) j;
SELECT k, CASE WHEN k = 1 THEN (SELECT sum(t::int) FROM (VALUES (1, '5'), (2, 'x')) v (kind, t) WHERE kind = k) END FROM generate_series(1, 200) k;
SELECT id, CASE WHEN id < -9 THEN (SELECT sum(1 / (id - id)) FROM b) END FROM a;
SELECT count(*) FROM a WHERE coalesce(id, (WITH w AS (SELECT sum(1 / (id - id)) s FROM b) SELECT w.s FROM w, w v)) > 0;
-- parameters: 0
SELECT id, CASE WHEN $1::int <> 0 THEN (SELECT sum(b.id / $1) FROM b WHERE b.id = a.id) + (SELECT sum(id / $1) FROM b) END FROM a;
-- fails
SELECT j, CASE WHEN j < 2 THEN (SELECT sum(id / j) FROM b) END FROM generate_series(0, 2) j;
-- fails
SELECT count(*) FROM a WHERE id + 0 > (SELECT sum(1 / (id - id)) FROM b);
-- fails
SELECT id FROM a WHERE id = (SELECT id FROM b);
