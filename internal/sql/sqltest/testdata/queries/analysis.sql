-- Aggregates of two variables.
SELECT round(corr(k, n)::numeric, 9), round(covar_pop(k, n)::numeric, 9), round(covar_samp(id, n::float8)::numeric, 9), regr_count(k, n) FROM a;
SELECT k, round(regr_slope(n, id)::numeric, 9), round(regr_intercept(n, id)::numeric, 9), round(regr_r2(n, s)::numeric, 9), regr_r2(k, id), corr(k, id) FROM b GROUP BY k;
SELECT round(regr_avgx(k, s)::numeric, 9), round(regr_avgy(k, s)::numeric, 9), round(regr_sxx(k, s)::numeric, 9), round(regr_syy(k, s)::numeric, 9), round((regr_sxy(k, s) FILTER (WHERE f))::numeric, 9) FROM b;
SELECT id, round((corr(k, n) OVER (ORDER BY id ROWS 3 PRECEDING))::numeric, 9) FROM a;
SELECT corr(k, n), regr_count(k, n), covar_samp(k, n) FROM empty;
-- Frames that slide or exclude rows.
SELECT id, sum(k) OVER w, avg(n) OVER w, sum(n) FILTER (WHERE f) OVER w, min(t) OVER w, sum(1) OVER w FROM a WINDOW w AS (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING);
SELECT ts, sum(n) OVER w, avg(s) OVER w, sum(k + 9223372036854775800) OVER w, sum(-9223372036854775807 - k % 2) OVER w FROM b WINDOW w AS (ORDER BY ts RANGE '18 hours' PRECEDING);
SELECT id, avg(n) OVER w, count(*) OVER w, max(t) OVER w, first_value(id) OVER w, last_value(id) OVER w, nth_value(id, 3) OVER w FROM a WINDOW w AS (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW);
SELECT id, sum(id) OVER (ORDER BY k GROUPS 1 PRECEDING EXCLUDE GROUP), sum(id) OVER (ORDER BY k GROUPS 1 PRECEDING EXCLUDE TIES), sum(id) OVER (ORDER BY k GROUPS 1 PRECEDING EXCLUDE NO OTHERS), stddev(n) OVER (PARTITION BY f ORDER BY k RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW) FROM a;
SELECT id, count(*) OVER w, sum(id) OVER w, first_value(k) OVER w FROM a WINDOW w AS (ORDER BY k RANGE BETWEEN 1 FOLLOWING AND 2 FOLLOWING EXCLUDE TIES);
-- WITH TIES.
SELECT k FROM b ORDER BY k DESC FETCH FIRST 5 ROWS WITH TIES;
SELECT k FROM b ORDER BY k OFFSET 3 FETCH FIRST 3 ROWS WITH TIES;
SELECT k FROM b ORDER BY k OFFSET 1 FETCH FIRST 0 ROWS WITH TIES;
SELECT a.id, x.s FROM a, LATERAL (SELECT s FROM b WHERE b.k = a.k ORDER BY s FETCH FIRST ROW WITH TIES) x;
SELECT count(*) FROM b GROUP BY k ORDER BY 1 DESC FETCH FIRST (SELECT 1) ROWS WITH TIES;
-- fails
SELECT k FROM b ORDER BY k FETCH FIRST -1 ROWS WITH TIES;
-- TABLESAMPLE.
SELECT count(*) FROM a TABLESAMPLE SYSTEM (100) JOIN b TABLESAMPLE BERNOULLI (100) REPEATABLE (1) USING (k);
SELECT count(*) FROM a x TABLESAMPLE BERNOULLI (0) WHERE x.id > 0;
SELECT id FROM b TABLESAMPLE BERNOULLI (50) REPEATABLE (7) EXCEPT ALL SELECT id FROM b TABLESAMPLE BERNOULLI (50) REPEATABLE (7);
-- fails
SELECT count(*) FROM a TABLESAMPLE SYSTEM (101);
-- Whole rows in count.
SELECT a.id, count(b.*), count(DISTINCT b), count(a) FROM a LEFT JOIN b ON b.k = a.k GROUP BY a.id;
SELECT count(x), count(DISTINCT x.*) FROM (SELECT k, f FROM a) x;
-- Functions in FROM with several columns.
SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY['a', 'b']) WITH ORDINALITY;
SELECT a.id, u.* FROM a, unnest(ARRAY[a.k, a.id], ARRAY[a.t]) u (x, y);
SELECT * FROM jsonb_each('{"b": [1, {"c": null}], "a\"": "x", "n": null}') WITH ORDINALITY;
SELECT * FROM json_each_text('{"b": [1,  2], "b": "x\ny", "n": null}') e (name);
SELECT id, key, value FROM documents, jsonb_each_text(CASE jsonb_typeof(body) WHEN 'object' THEN body END);
-- fails
SELECT * FROM jsonb_each('[1]');
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": "2024-01-02", "c": {"d": "e"}}, {"a": "2", "c": null}, {"c": "x"}]') AS r (a int, b date, c jsonb);
SELECT * FROM json_to_record('{"a": 1.256, "b": "long"}') AS r (a numeric(4,2), b text, c boolean);
-- fails
SELECT * FROM json_to_record('{"b": "long"}') AS r (b varchar(2));
-- fails
SELECT * FROM jsonb_to_recordset('[1]') AS r (a int);
SELECT id, regexp_matches(t, '(a)(x)?|(b)', 'g') FROM b;
SELECT m[2] FROM regexp_matches('k1="v, 1" k2="{}"', '(\w+)="([^"]*)"', 'g') m;
-- Scalar functions with their own syntax.
SELECT make_interval(days => id, mins => 5), make_interval(1, secs := 1.5), pg_typeof(n)::text, pg_typeof(ARRAY[ts])::text FROM a;
SELECT id, (d, d + 2) OVERLAPS (ts, interval '1 day'), overlay(t PLACING '**' FROM 2) FROM a;
SELECT to_number('-1,234.56', 'S9G999D99'), to_number('$ 12.5', 'L 99.9'), jsonb_set('{"a": [1, 2]}', '{a,-1}', '{}') #- '{a,0}';
-- Lateral functions that run on batches.
SELECT a.id, u.x * 2, u.n FROM a, unnest(ARRAY[a.k, a.id, NULL]) WITH ORDINALITY u (x, n) WHERE u.x IS DISTINCT FROM 2 AND 10 / u.n > 3;
SELECT a.id, g.* FROM a LEFT JOIN generate_series(1, a.s) WITH ORDINALITY g ON true;
SELECT a.id, g.* FROM a LEFT JOIN LATERAL (SELECT a.id AS copy, i FROM generate_series(1, a.s) i) g ON true;
SELECT a.id, count(*), sum(i) FROM a, generate_series(1, a.k * 1500) i GROUP BY 1;
SELECT id, (SELECT sum(i * a.s) FROM b, generate_series(b.k, a.k) i) FROM a;
