CREATE TABLE fields AS SELECT i AS id, i % 2 AS kind, CASE WHEN i % 2 = 0 THEN i::text ELSE 'x' END AS value FROM generate_series(1, 20) i;
CREATE TABLE uses AS SELECT i AS id, i % 10 * 2 AS field FROM generate_series(1, 5000) i;
CREATE TABLE numbers AS SELECT i AS id, i AS n FROM generate_series(1, 30) i;
ANALYZE;
-- Only the fields with a number are used. A subquery stays above the join that removes the others.
SELECT sum(n) FROM (SELECT (SELECT max(n) FROM numbers WHERE id = value::int) AS n FROM fields f JOIN uses u ON u.field = f.id) q;
SELECT count(*) FROM (SELECT value FROM fields WHERE id IN (SELECT field FROM uses) OFFSET 0) f JOIN numbers ON n > value::int;
-- The filters of the readers of stored rows do not compute their columns early.
WITH w AS (SELECT value::int AS n, row_number() OVER (PARTITION BY f.id) FROM fields f JOIN uses u ON u.field = f.id) SELECT count(*) FROM w WHERE n = 2 UNION ALL SELECT count(*) FROM w WHERE n = 4;
WITH w AS (SELECT value::int AS n, count(*) FROM fields f JOIN uses u ON u.field = f.id GROUP BY 1) SELECT count FROM w WHERE n = 2 UNION ALL SELECT count FROM w WHERE n = 4;
-- Two readers of stored rows get them in one order.
WITH w AS (SELECT i, count(*) FROM generate_series(1, 400000) i GROUP BY 1) SELECT (SELECT array_agg(i) FROM w) = (SELECT array_agg(i) FROM w);
