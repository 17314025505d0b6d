-- The select list of a subquery is evaluated only where its value is needed.
SELECT i, CASE WHEN i <> 0 THEN (SELECT sum(id) / i FROM b WHERE b.id > i) END FROM generate_series(0, 3) i;
SELECT i, CASE WHEN i <> 0 THEN (SELECT (count(*) + min(id)) / i FROM b WHERE b.id > i) END FROM generate_series(0, 3) i;
SELECT i, CASE WHEN i <> 0 THEN (SELECT 6 / i) END, i = 0 OR (SELECT count(*) / i FROM b) > 9 FROM generate_series(0, 3) i;
SELECT i, CASE WHEN i <> 0 THEN (SELECT 6 / i FROM a WHERE id = 1 + i * i * i * i * i) END FROM generate_series(0, 5) i;
SELECT i FROM generate_series(0, 3) i WHERE i <> 0 AND (SELECT max(id) / i FROM b WHERE b.id > i) > 1;
SELECT CASE WHEN EXISTS (SELECT FROM empty) THEN (SELECT 1 / count(*) FROM empty) END;
-- An uncorrelated subquery raises its error only where its value is needed.
SELECT id, CASE WHEN id < -9 THEN (SELECT sum(1 / (id - id)) FROM b) END FROM a;
SELECT count(*) FROM a WHERE coalesce(id, (WITH w AS (SELECT sum(1 / (id - id)) s FROM b) SELECT w.s FROM w, w v)) > 0;
-- parameters: 0
SELECT id, CASE WHEN $1::int <> 0 THEN (SELECT sum(id / $1) FROM b) END FROM a;
-- A subquery that becomes a join does not fail for the rows that a condition excludes.
SELECT CASE WHEN d <> 0 THEN (SELECT sum(i / d) FROM generate_series(1, 3) i) END FROM generate_series(0, 1) d;
SELECT d <> 0 AND (SELECT sum(i / d) FROM generate_series(1, 3) i) > 0 FROM generate_series(0, 1) d;
SELECT id, id = 99 AND (SELECT b.id FROM b WHERE b.k = a.k) > 0 FROM a;
SELECT id, i FROM a, generate_series(1, CASE WHEN a.s <> 0 THEN (SELECT sum(b.id / a.s) FROM b) END) i;
-- parameters: 0
SELECT id, CASE WHEN $1::int <> 0 THEN id IN (SELECT b.id / $1 FROM b) END FROM a;
-- parameters: 2
SELECT id, CASE WHEN $1::int <> 0 THEN id IN (SELECT b.id / $1 FROM b) END FROM a;
-- parameters: 0
SELECT id FROM a WHERE $1::int = 0 OR id IN (SELECT id FROM b WHERE b.k = b.s / $1);
SELECT i, j FROM generate_series(0, 3) i LEFT JOIN LATERAL (SELECT j FROM generate_series(1, 6) j WHERE i <> 0 AND j = 6 / i ORDER BY j) q ON true;
-- fails
SELECT j, CASE WHEN j < 2 THEN (SELECT sum(id / j) FROM b) END FROM generate_series(0, 2) j;
-- fails
SELECT count(*) FROM a WHERE id + 0 > (SELECT sum(1 / (id - id)) FROM b);
-- fails
SELECT id FROM a WHERE id = (SELECT id FROM b);
