-- The items of IN without columns get a common type with the operand. Each other item is compared on its own.
SELECT x, x IN (0.1, 0.3), x IN (0.1), x NOT IN (0.1, 0.2, y), '0.30' IN (y, y::text) FROM (VALUES (0.1::real, 0.1), (0.3, 0.3)) v (x, y);
SELECT id FROM a WHERE id IN (1, 2.0, 2.5, k, '7', 10000000000);
SELECT id, d IN ('2024-01-02 05:00', ts), d IN ('2024-01-02 05:00', timestamp '2024-01-03') FROM a;
-- parameters: 3 | 4
SELECT id FROM a WHERE id IN ($1, $2, s);
-- USING in an inner join yields the column that has the common type.
SELECT x FROM (VALUES (2)) l (x) JOIN (VALUES (2.00)) r (x) USING (x);
-- The whole row of a function with one column is that column.
SELECT json_agg(e), jsonb_agg(e), count(e ->> 0), max(e::text) FROM jsonb_array_elements('[[1], {"a": 2}, null]') e;
SELECT to_json(u), to_json(u.*), count(u) OVER (), u + 1 FROM unnest(ARRAY[4, NULL]) u (x);
SELECT to_json(u), to_json(r) FROM unnest(ARRAY[4]) WITH ORDINALITY u, json_to_record('{"a": 1}') r (a int);
-- The whole row of a table has the names of its definition.
SELECT row_to_json(x) FROM documents x (key) WHERE key = 3;
SELECT json_agg(q ORDER BY k) FROM (SELECT DISTINCT k, 1 AS one FROM b) q;
-- json keeps escapes that text cannot hold, until they are read.
SELECT '"\ud83d\ude00"'::jsonb, '"\\u0000"'::jsonb, '"\ud83d"'::json, '"\u0000"'::json, '1e999999'::json, json_array_elements('["\u0000"]');
-- fails
SELECT '"\ud83d!"'::jsonb;
-- fails
SELECT '"\ude00\ud83d"'::jsonb;
-- fails
SELECT '["\ud83d"]'::json ->> 0;
-- fails
SELECT * FROM json_each_text('{"a": "\u0000"}');
-- Each volatile call is evaluated for each row.
SELECT count(DISTINCT r) = count(*), bool_or(r = other) FROM (SELECT unnest(ARRAY[random()]) r, unnest(ARRAY[random()]) other FROM a) q;
SELECT bool_or(x = y) FROM (SELECT random() x, random() y FROM a ORDER BY x, y) q;
SELECT bool_or(x = y) FROM (SELECT random() x, random() y FROM a GROUP BY 1, 2) q;
SELECT bool_or(x = y) FROM (SELECT max(random()) OVER () x, max(random()) OVER () y FROM a) q;
-- Aggregates of floats add their rows in the order of the call.
SELECT sum(x ORDER BY i), sum(x ORDER BY i DESC), avg(x ORDER BY x), var_samp(x ORDER BY i DESC), regr_avgy(x, i ORDER BY i)
FROM (VALUES (1e18::float8, 1), (-1e18, 3), (3, 2), (5, 4), (NULL, 5)) v (x, i);
SELECT k, sum(1 / (id + 2.5)::float8 ORDER BY id DESC), corr(id / 7::float8, n ORDER BY id) FROM a GROUP BY k;
SELECT sum(x), avg(x) FROM (VALUES ('-0'::float8)) v (x);
-- fails
SELECT percentile_disc(k / 10.0) WITHIN GROUP (ORDER BY id) FROM b;
SELECT id, ntile(CASE WHEN id > 0 THEN 3 END) OVER (ORDER BY id) FROM a;
-- Transcendental functions have the digits of the C library.
SELECT power(1.05::float8, id * 7), exp(id / 3::float8), ln(id + 3), log(id + 3), acos(1 - (id + 2) * 1e-6), cbrt(id), tan(id), atan2(id, 3) FROM a;
SELECT pg_typeof(n)::text, (VALUES (1)) AS one FROM a;
-- A subquery that GROUP BY, DISTINCT ON or ORDER BY repeats is the one of the select list.
SELECT (SELECT max(k) FROM b), count(*) FROM a GROUP BY ROLLUP ((SELECT max(k) FROM b));
SELECT count(*), 1 + (SELECT max(s) FROM b WHERE b.k = a.k) FROM a GROUP BY 1 + (SELECT max(s) FROM b WHERE b.k = a.k);
SELECT DISTINCT q.*, (SELECT count(*) FROM b WHERE b.k = q.k) FROM (SELECT k, f FROM a) q ORDER BY (SELECT count(*) FROM b WHERE b.k = q.k), k, f;
SELECT array_position('4 7'::int2vector, 7::int2);
SELECT md5(string_agg(power(i / 7::float8, 2)::text, ',' ORDER BY i)) FROM generate_series(1, 5000) i;
-- Window aggregates keep the padding of char(n).
SELECT id, max(code) OVER w, array_agg(code) OVER w, min(CASE WHEN id > 2 THEN code ELSE 'a'::char(2) END) OVER w FROM documents WINDOW w AS (ORDER BY id ROWS 1 PRECEDING);
