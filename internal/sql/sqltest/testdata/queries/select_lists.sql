-- Constants and repeated outputs in grouping sets.
SELECT 'all' AS label, 'all' AS other, count(*) FROM a GROUP BY ROLLUP (label) ORDER BY label;
SELECT 1 AS x, 1 AS y, 1 + k AS z, count(*) FROM b GROUP BY CUBE (x, 2), k;
SELECT 'p'::text, grouping('p'::text), f FROM a GROUP BY GROUPING SETS (('p'::text, f), ());
SELECT k AS x, k AS y, count(*) FROM b GROUP BY x, ROLLUP (y);
SELECT k + 1 AS x, k + 1 AS y FROM b GROUP BY 2, ROLLUP (1);
SELECT 5 AS x, count(*) FROM empty GROUP BY x;
-- DISTINCT ON precedes set-returning functions that are not among the keys of a sorted query.
SELECT DISTINCT ON (k) k, id, generate_series(1, s) FROM a ORDER BY k, id DESC;
SELECT DISTINCT ON (k) k, unnest(ARRAY[id, -id]), generate_series(1, 3) FROM a ORDER BY k DESC, id LIMIT 7 OFFSET 1;
SELECT DISTINCT ON (k) k, generate_series(1, 3) g FROM a ORDER BY k, g DESC;
-- A subscript of jsonb is a step of a path.
SELECT id, body[0], body['0'], body[-1], body[' 1'], body['b'], body[0][0], body[NULL], body[id::smallint], ('{"2": 1}'::jsonb)[id] FROM documents;
-- fails
SELECT body[1::bigint] FROM documents;
-- A set-returning function keeps the order of its input.
SELECT ARRAY(SELECT id * 1000 + generate_series(1, 200) FROM (SELECT id FROM a ORDER BY id DESC LIMIT 3) q);
SELECT ARRAY(SELECT x || generate_series(1, 3) || unnest('{p, q, r}'::text[]) FROM (VALUES ('a'), ('b')) v (x));
