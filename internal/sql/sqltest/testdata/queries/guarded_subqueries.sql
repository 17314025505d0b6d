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
-- fails
SELECT j, CASE WHEN j < 2 THEN (SELECT sum(id / j) FROM b) END FROM generate_series(0, 2) j;
-- fails
SELECT count(*) FROM a WHERE id + 0 > (SELECT sum(1 / (id - id)) FROM b);
-- fails
SELECT id FROM a WHERE id = (SELECT id FROM b);
