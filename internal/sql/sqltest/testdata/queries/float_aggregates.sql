-- Aggregates of two variables and variances of floats have PostgreSQL's digits for rows in the same order.
SELECT corr(y, x), covar_pop(y, x), covar_samp(y, x), regr_avgx(y, x), regr_avgy(y, x), regr_intercept(y, x), regr_r2(y, x), regr_slope(y, x),
       regr_sxx(y, x), regr_sxy(y, x), regr_syy(y, x), regr_count(y, x), var_samp(x), stddev_pop(y)
FROM (SELECT (i * 7654321 % 1009 / 7.0)::real, nullif(i, 9) / 3::float8 FROM generate_series(1, 40) i) v (y, x);
SELECT regr_avgy(y, 1), regr_avgx(1, y), regr_sxx(y, y), corr(y, y), var_pop(y) FROM (VALUES (7654321::real), ('Infinity'), ('NaN'), (NULL)) v (y) GROUP BY y;
SELECT regr_count(DISTINCT k, s), regr_count(k, random()), regr_avgx(DISTINCT k, s) IS NULL, regr_count(k, NULL), regr_sxx(k, NULL) FROM b;
-- fails
SELECT regr_sxx(x, x) FROM (VALUES (1e300::float8), (-1e300)) v (x);
-- fails
SELECT var_pop(x) FROM (VALUES (1e300::float8), (-1e300)) v (x);
-- Aggregates of floats add their rows in the order of the call.
SELECT sum(x ORDER BY i), sum(x ORDER BY i DESC), avg(x ORDER BY x), var_samp(x ORDER BY i DESC), regr_avgy(x, i ORDER BY i)
FROM (VALUES (1e18::float8, 1), (-1e18, 3), (3, 2), (5, 4), (NULL, 5)) v (x, i);
SELECT k, sum(1 / (id + 2.5)::float8 ORDER BY id DESC), corr(id / 7::float8, n ORDER BY id) FROM a GROUP BY k;
SELECT sum(x), avg(x) FROM (VALUES ('-0'::float8)) v (x);
-- fails
SELECT percentile_disc(k / 10.0) WITHIN GROUP (ORDER BY id) FROM b;
SELECT sum(0.1::real)::text, avg(0.1::real)::text, (sum(0.1::real) FILTER (WHERE i > 3))::text FROM generate_series(1, 10) i;
SELECT max(n)::text, min(n)::text, max(f)::text, min(f)::text, max(i)::text FROM (VALUES (1.0, 0::float8, interval '1 day'), (1.000, '-0', '24 hours')) v(n, f, i);
